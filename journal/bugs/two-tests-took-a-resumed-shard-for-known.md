# Two tests expected every router to know at once that a shard was back

**Found by** runs of the tests on a very busy machine. `TestAShardThatIsDownFailsOnlyTheKeepAlivesOfLeasesThatItHasAPartOf` and `TestALeaseWhosePartHasExpiredIsRenewedNoMore` resume a paused replica, and send one keep-alive.
With six copies on two cores they failed 4 and 1 of 60, by a time-out and by `no leader`. At 22ef8551 they failed 1 and 0.

**Cause,** by reading. A router refuses at once while it takes a shard for down, and learns better only when the replica has had a core again. Nothing promises an answer sooner.

**The tests** now wait until each router serves a get from that shard. Their assertions are the same, and the keep-alive is still sent only once.
