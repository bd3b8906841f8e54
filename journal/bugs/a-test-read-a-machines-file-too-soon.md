# A test of `recover` read a machine's file too soon

**Found by** a run of CI on ten busy cores. `TestARecoveryServesNothingThatTheCallersFileDenies` expected `recover` to refuse, and it went ahead.

**Cause,** by reading. The test commits a denial to the catalog, and at once takes a machine's `cluster.yaml` as the operator's file. That machine may not have written it yet, and with no denial in the file there is nothing to refuse.

**The test** now waits until the machine has the new generation. Its assertions are the same. The other tests that commit a file in this way do not read a machine's copy without a wait.
