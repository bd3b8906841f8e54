# The test of a call-off killed `apply` before it had saved its file

**Found by** a run of CI on eight cores. `TestMachinesCallOffAChangeOfStripes` repeated `apply` until it gave up, and was told each time that its file was of an older generation.

**Cause.** `apply` files the change in the catalog, and then saves the new generation in the operator's file. The test kills it as soon as a machine has the change, which can be between the two.
With the old number of stripes put back, that file is exactly a stale copy from before the change. The manual says that such a copy is refused, and the refusal says what to do.

**Why the system stays.** Saving the generation first would let a command that never reached the catalog leave a file that undoes somebody else's next change.

**The test** now takes the cluster's generation if, and only if, the killed command left the file's unchanged. Its faults, timing, load and checks are the same.
With a sleep of 700 ms put before the save, the old test was refused again and again, and the new one took that path twice and passed. It cost nothing.
