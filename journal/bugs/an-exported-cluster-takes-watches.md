# An exported cluster took watches, and looked healthy

Found by an independent test of clients. After an export's cutover, a client that was left behind started a watch, and got neither changes nor an error. `/health` was true.

**Cause.** The export's leap ends only the watches that exist then. Neither a watch's creation nor a probe meets a fence.

**Fix.** The leap is a compaction. When a creation finds a new compaction revision, the router reads the fences, of the ordering group alone if the shard is striped, and ends the watch as compacted if the shard has moved out. That is the one end which `grpc-proxy` passes on.
The client port's `/health` and `/readyz` already read the fences along with the alarms, and now fail. `status` and the admin probes are unchanged: `reopen` and a rerun need the processes.

**Test.** `TestAnExportedClusterTakesNoWatchAndFailsItsProbes`, whole and striped, and after `reopen`.

**Cost.** One more read on each router after each compaction.

**Tried.** Reading the fences only while the shard's revision equals its compaction revision failed the test.

**Leases too.** TimeToLive and Leases were still answered, with times that no longer ran, also for a lease that had since ended in etcd. A replica that has moved out now refuses both, at no cost to others.
A repeated export needs the TTLs, and has a read of its own for them. `TestAnExportEndsTheWaitForALockAndTellsOfNoLease` shows it.

**A wrong guess.** A `Lock` that waits across the cutover was thought to hang. In that test both clientv3's and the service's fail at once, and did so before this change.
