# A service's restore that was stopped near its end never started again

**Found by** an independent tester. No release had it.

**How it showed.** A machine restored from its folder `restore`, and got SIGTERM as it finished. Every later start said that the directory had been used already.

**Cause.** The directory counted as used once the restore was durable, but the folder was renamed only after the machine had asked its peers and started its processes. A signal in between skipped that.

**Fix.** The folder is renamed straight after the restore is durable, before the signal is looked at. A kill between those two steps still gives the refusal, which says what to do.
Starting whenever the folder holds the backup that was restored would close that too. But it would ignore an operator who puts the same backup there to restore it again.

**Test.** `TestARestoreWithAFixedCommandLine` now stops each machine at that point, and failed without the fix.

**Cost.** None.
