# A router's late clean-up gave a lock two holders

**Found by** an independent test of watches and locks.

**How it showed.** A router paused for 2 s under a waiting Lock call. The client timed out, locked again at another router with the same
lease, and won. The first router woke and deleted the key, and a rival got the lock: 10 of 10 tries. Campaign did the same.

**Cause.** The services ran clientv3's recipes, which delete the key after a failed wait with no condition. The key is the name and the
lease, so both calls share it. Tying the write to its client cannot help, since a clean-up is meant to run after the client has gone.

**Fix.** The recipes are now our own (`internal/router/locks`). Every call writes the key. A call wins only while the key is first and its own
write is the last, and writes once more if it is not. A clean-up deletes the key only while its own call's write is the last, and only if that write
created the key or the key was seen behind another afterwards. So a winner's write disarms every earlier clean-up, and no later one is armed.

**Options.**
- Comparing the create revision, as etcd's Resign does. Both calls share that too.
- Deleting only if the key is not first, by a compare of the range. It is safe, but a key that becomes first just as its caller gives up then
  blocks the lock for its lease's life, which is an ordinary race for clients with time-outs. It also fails on stripes.
- Having every contended winner write again. That was the first plan. It costs a write for each handover, and Observe would have had to hide it.
  Writing at the start and reading the mod revision at the end gives the same proof for nothing.

**Cost.** An uncontended Lock is a put and a read, where it was one Txn. A Lock or Campaign by the present holder writes the key, so Observe repeats
its value. Neither was timed. Since no step is a Txn over a range, the services now work on striped shards too.

**Tests.** `TestALateCleanUpFreesNoLock`, `TestCallsThatShareALeaseAllWinOrLeaveTheLine`, `TestTheLockServicesWorkOnStripes`.
