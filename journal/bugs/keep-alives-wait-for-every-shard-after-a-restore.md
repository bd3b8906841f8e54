# After a restore, keep-alives wait for every shard (no fix exists)

**Found by** a review of changed tests. It came with [the fix for keep-alives that were confirmed over expired keys](a-lease-outlives-an-unlisted-part.md).

**How it shows.** The default shard is restored or recovered while another shard is down. Until that one has answered, the keep-alives of all older leases time out, also of those with no key there.
Each still renews the lease at home, but a client gives a lease up after a TTL with no answer. 22ef8551 passed over the shard.

**What was wanted.** Both of these:

- **A.** No keep-alive is confirmed for a lease whose key has expired.
- **B.** A keep-alive is confirmed while a shard without a part of its lease is down.

**Proof that no rule gives both,** while a put needs only its own shard and the home. Take two runs. In each, a lease is granted, and then the home is backed up, or its future survivor stops.

1. In the second run only, a client now puts a key on the lease in shard X.
2. The home loses its disks, and stays down for the TTL. In the second run the key expires, as the manual promises.
3. X stops. The home comes back from its copy, and a keep-alive arrives at a router that has restarted.

Only X and the home's lost disks took part in the put. So all that runs in step 3 has the same state in both runs, and gets the same messages: a keep-alive names just the lease's ID.
It therefore gives the same answer. B requires a confirmation in the first run, and A forbids it in the second.

`TestAShardThatIsDownBeforeAnySearchEndsNoLeaseWithoutAPartThere` is the first run. `TestAKeepAliveFailsIfItMissesAPartWhoseRecordARecoveryHasLost` is the second, without the wait for the TTL.

**Ways round it.** These were worked through on paper, and none was built.

| Idea | Why it does not give both |
|---|---|
| Tell a dead shard from one that is cut off, or give its parts a new TTL when it returns | The key had expired before X stopped |
| Expire a part only with its home's consent | Keys would outlive their TTL whenever the default shard is down, against the manual. The consent can also be among the home's lost writes |
| The home notes which shards have ever had a part | The first one can come after the copy |
| Record each first put in a third group, such as the catalog | This alone escapes the proof. But puts would then need that group, and a restore or a recovery takes it back too, which gives the same two runs |
| Skip the search after a whole restore, since a backup copies homes last and so lists every open part | The home cannot know that a silent shard was restored with it. The tester's case was a home that was restored alone |

A is kept, since a client that is refused knows that its lock is in doubt. The wait ends with X's first answer, and leases granted since the restore never wait.

**Checked** by a reader who did not write it. The proof holds, on its condition that a put needs only X and the home. It shows that no rule gives B in every run, and not that every wait is needed.
The last row is the common case, and there the home lacks only the operator's word, since one flag restores a whole cluster and a single shard. B is a promise of 22ef8551's manual, so this stays a known issue.
