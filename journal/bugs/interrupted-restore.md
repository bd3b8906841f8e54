# An interrupted restore could not be repeated

**Found by** an independent test of restores.

**How it showed.** Ctrl-C did not stop `up --restore`. It finished, exited with `context canceled`, and the same command then said that the directory held a cluster.

**Cause.** The interrupt was first looked at after cluster.yaml was saved.

**Fix.** The restore looks before and after each replica.

**Test.** `TestAnInterruptedRestoreCanBeRepeated`.
