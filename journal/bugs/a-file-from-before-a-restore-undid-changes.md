# A file from before a restore undid later changes

**Found by** an independent tester.

**How it showed.** After a restore with the backup's own file and one `apply`, a copy from the abandoned cluster passed for current, and lifted a denial.

**Cause.** The restore took the generation back, so two different files came to have one number.

**Fix.** The first change after a restore raises the generation to the restore's epoch, which is its time in seconds. Until that change the abandoned cluster's latest file is still taken, and undoes nothing.

Rejected: raise it in the restore itself. The machines must found their catalog from one file, and their clocks differ. Also rejected: a stamp of the lineage in the file, which earlier builds could not read, and which tools that write the file would drop.

By reading, `recover --catalog` can also take the generation back, by the changes that only its missing machines had. That was not tried, and is not changed.

**Test.** `TestAFileFromBeforeARestoreUndoesNoLaterChange`.

**Cost.** A restored cluster's generations have ten digits, and so have the editions in the names of its later stripes.
