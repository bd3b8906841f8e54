# One port over independent revisions

**Problem.** etcdctl and most clients know one endpoint list, and expect every key behind it. Shards share no order,
and three calls have no key to route by: Compact, LeaseGrant and Status.

## Ranges over several shards

| Option | Verdict |
|---|---|
| Send the whole range to every shard and merge | Five reads for the default layout. But every shard keeps its own `compact_rev_key`, so it shows five times, and `count` is wrong in a way that a limit hides |
| Cut the range into pieces by owner, and ask each shard for its pieces at one pinned revision | Chosen. Seventeen reads for the whole keyspace, of which only five need the leader. Counts are exact |

Each shard already sorts and limits its own part, so one k-way merge serves every sort order and partitions too. Once
the limit is reached, later pieces are still asked for one key, which gives their count and `more` under filters.

The header's revision means little. The lowest of the parts would be safe to watch from, but a tool that lists `/` to
learn "the" revision and then reads its own keys there would get stale answers. So it is the default shard's.

A test of 400 random ranges against a sorted slice failed at first on ties: shards follow etcd's unstable sort, and
the test wanted key order. etcd leaves ties open, so the test now takes their order from the answer and still
compares everything else.

## Lists and compaction

Replicas hold no cursor, so a list is pages of 1 MiB at one revision. A list at the *current* revision must never be
told "compacted", and the first plan was just to start again, up to four times. With a writer that compacts after every
write, 6 MB lists lost all four races and were refused; etcd never refuses those. The fix was in the shard: physical
compaction already trails by 3 s for watchers, and later pages may now read that far back. Starting again remains for
lists that take longer.

A hundred clients listing 35 MB each through one router, on a busy machine: all served in 11.4 s, the router peaking at
364 MiB against 3.5 GB sent, and the slowest write beside them 24 ms. The price is that lists above about 128 MiB go
one at a time in each router and shard. A hundred of 420 MB did not finish in 110 s on that machine.

## TTL leases

| Option | Verdict |
|---|---|
| Grant on every shard | The grant would need the event shard, which is the one expected to be down |
| A timer in each copy | Keep-alives would have to reach every copy, and keys would expire early when one was missed |
| The owner keeps the timer; copies are made at first use and ended on its order | Chosen |

A router learns that a copy is needed from `lease not found`, so the usual write pays nothing and routers keep no
table. Writes that meet a new lease together share one adoption, or an Event flood would become a flood of the default shard.

Two holes were found by reading, not by tests. A Revoke lists the lease's copies and ends them; if the same ID were granted
again in between, it would end the new lease's copies. It now confirms that no lease has that ID after it has the list.
And a restore of the default shard can lose the record of a copy, which would then never expire, so two routers audit
all copies at 1,000 a second.
