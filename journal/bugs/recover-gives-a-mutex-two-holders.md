# `recover` gave a mutex two holders, and made Resign do nothing

**Found by** an independent tester, who was trying to break [an earlier fix](recover-gives-a-revision-two-values.md). No release had it.

**How it showed.** The stores lost power while clients took locks, and the shard was recovered from one disk with no write lost. In three runs, 20, 9 and 15 mutexes had two holders.
A leader that had campaigned just before the loss was told that it had resigned, and its key stayed.

**Cause.** A survivor's stored commit index lags, so the writes that it is unsure of include acknowledged ones. The recovery raised their keys' `create_revision`.
A waiter asks for keys created before the revision that it remembers, and found none. Resign compares the remembered revision.

**Fix.** A recovery changes only `mod_revision`. We had guessed that locks needed only the order of their keys.

**What that gives up.** If a create timed out, and the lost replicas gave its revision to another client's create of the same key, that client still passes a comparison of `create_revision`, as in 22ef8551.
The survivor cannot tell that from an acknowledged create. It takes a lost write, and cannot happen to etcd's locks, whose keys are named for their leases.
`TestRecoverGivesNoCreateRevisionASecondCreator` marks it. We did not try refusing comparisons with the unsure revisions, since a leader could then never resign.

**Test.** `TestARecoveryKeepsThePlacesInALock` failed without the fix. Both of the tester's cases then passed five runs of five.

**Cost.** Not measured. No format changes.
