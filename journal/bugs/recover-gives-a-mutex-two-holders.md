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

**Proof that no rule gives both.** In [the two histories](recover-runs-a-settled-write.md) that leave the same disk, let the last entry create a key at revision R.
In the first, its client was told R, and its comparison of `create_revision` with R must pass. In the second, another client was told R for its own create, and the same comparison must fail.
The disk and the request are the same in both. Only a leader that never reuses a revision would part them. It would have to skip all that its predecessor may have logged, at every election, where etcd's next write gets the next revision. We did not build that.
The key is in the range that `recover` prints as in doubt.

**Test.** `TestARecoveryKeepsThePlacesInALock` failed without the fix. Both of the tester's cases then passed five runs of five.

**Cost.** Not measured. No format changes.

**Tried later, and dropped: skipping the revisions in doubt.** To skip them in the recovery is the first fix again, so the prototype skipped at each election: 2^20 revisions for each term that had passed, in shards without stripes.

| Prototype | Result |
|---|---|
| The last term in memory only | Replicas that had loaded a snapshot disagreed, in the simulation |
| The last term in the state | The shared `create_revision` was gone, and the simulation passed. Of 41 conformance tests, `TestRebootsWithOneMachineDead` failed too, on "the revision jumped from 2097156 to 4194309" |

So it works, but it breaks what that test holds, and what the manual gives as a difference of stripes alone: a write gets the next revision, as in etcd.
After every failover or restart, a client that compacts all but the last N revisions would drop its whole history, and one that looks for gaps in a watch would find one.
That is plain use, while the bug takes an accepted loss of data. A smaller skip leaves a gap too, and no longer covers the longest uncommitted log.

**Checked** by a reader who did not write it, and did not run the prototype. The proof holds while a leader may reuse its predecessor's revisions. The prototype shows that a fix exists, so dropping it is a choice, and no proof that none does.
The choice is sound, since every failover would pay. 22ef8551's manual promises consecutive revisions only by implication, where it lists gaps as a difference of stripes. The test that failed allows a jump of 100.
