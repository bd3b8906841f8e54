# A restarted disk is not trusted until it is proven

**Problem.** Raft assumes that a restarted replica remembers its votes and the entries that it acknowledged.
Disks get restored from copies, wiped and damaged. With one member paused, two killed, and one of those brought
back on an older copy of its directory, etcd lost 96 to 268 acknowledged writes: the old copy and the paused
member were a quorum.

**Options.**

| Option | Verdict |
|---|---|
| Trust the disk and document it | A silent loss by default |
| Ask a quorum of peers for their positions, then rejoin | Unsafe with five replicas. An acknowledgement or a vote from before the wipe can be in flight, and complete a quorum after the peers have answered |
| Version every message with a vector of incarnations | Safe, but it changes what Raft counts, which the library does not expose |
| Always rejoin through a leader | Safe, but a plain crash with one other replica down would stop the shard |
| **A witness in `/dev/shm` for crashes, a leader's welcome for the rest, and all replicas' reports when too few are proven** | Chosen |

**Why the welcome is enough.** The case that worried us: the old self of R voted for C in a high term, R is
wiped and rejoins a leader L in a lower term, and C then collects one more vote. L commits an entry in its new
term on a quorum without R. Any quorum for C meets that one. A replica there either voted for C first, and so
never acknowledged L's term, or holds L's entry, and so finds C's log too old. Hence the rule is "committed
without it", not "a leader answered".

The new term has a second job. The library never lowers its record of what a follower holds, and would send a
wiped replica a commit index past the end of its log, on which it panics. The leader renews its own term
(step down, then campaign as if handed over to itself), so leadership stays where it is.

**The floor is recomputed.** A report names the end of a log whether synced or not. If that tail is then lost
in a crash, nobody can reach the floor. Each later full set of reports is a valid floor by itself, so the newest
one is used.

**The operator's override.** The first sketch sent an order to every reachable replica. Interrupted halfway, it
could leave the best log outside the new cluster. Now one replica is told, it enters a new *epoch* in one
durable step, and any replica that hears of a higher epoch sets its data aside. That also covers the absent
replica that returns a week later with committed entries from the abandoned history. Epochs are Unix seconds,
not a counter: two overrides on different replicas would otherwise both produce epoch 1.

**The price.** Three replicas with one dead and one rebooted wait for the dead one or the operator, and a new
shard starts only once all its replicas are up. Critical shards get five replicas where there are five machines.

**A caution that stays.** While a shard grows, the tally counts the next voter whether or not the best log holds its promotion. Checking would be
sound: a committed promotion is on a majority of the old voters, so if fewer have lost data it is in the best log. (It need not be that log's *last* entry, since
each new leader adds one.) But the caution changes the verdict only with two or four voters, exactly half of them lost and the newcomer not yet proven,
and the check needs a new field in the reports. Nobody has reviewed that argument, and the gain is one override in a triple fault, so it was left.

**The proof is in the log, not the state.** At first a replica was proven when it had *applied* an entry of the new term. The independent check rebooted an
event replica under a flood, and it did not vote for the 39 s that its replay took, so the shard had no spare. Votes rest on the log alone, and a crashed process
always voted before its replay. Now the entry need only be committed and synced; reads still wait for it to be applied.
