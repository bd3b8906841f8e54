# A machine could not start on a disk with no free block

**Found by** an independent test of the fixes for disks.

**How it showed.** After a power cut of all machines, `host` exited on one with `no space left on device`, and the other replicas waited for its.

**Cause.** Each start writes `host.json` and `cluster.yaml` anew.

**Fix.** A failed write is no error if the file has that content already. Skipping such writes altogether was dropped, since the files' times have a meaning.

**Test.** `TestAFileThatCannotBeReplacedPassesOnlyIfItIsUnchanged`.

**Cost.** A start that changes either file still needs room. On a full disk the time of the last backup can stay old without an error.
