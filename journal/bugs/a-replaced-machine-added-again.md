# A replaced machine that was added again did not answer

**Found by** an independent test of the operator's tools. Started with its old directory and the file that adds it, the machine ran its old replicas and routers, and `apply` said that it did not answer.

**Cause.** The new file has its replicas elsewhere, which a machine does not take from its own file. So it ran as it last had, with its supervisor at the old port.

**Fix.** If its peers run a later file that lacks it, and its own is as late and gives it none of that file's replicas, its directory counts as new. The old files are set aside, and go when the change ends.

**Test.** `TestAReplacedMachineIsAddedAgainWithItsOldDirectory`.

**Limit.** It decides at its start, so it must be restarted if its peers were silent then.
