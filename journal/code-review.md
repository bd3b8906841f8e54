# A review by reading

The method: follow a write, a read and a watch event from socket to disk and back, reread each caveat in the manual, send
unreasonable requests to a running cluster, and write a failing test before each fix. Figures are single runs on a busy
32-core machine.

The faults were not in consensus or the log, which the simulation covers. They were at the edges: a small request with a huge
answer, a limit that counted one kind of thing, a rule enforced at one door of three, and commands that trusted what they were told.

## Found and fixed

| Fault | Evidence | Fix |
|---|---|---|
| A replica built every answer of a read-only Txn at once | 600 Txns with 4 MB answers: replicas peaked at 3.8 to 7.3 GB, the link overflowed, the router sent all again, and 394 failed with `no leader` | A connection builds 4 large answers at a time, and waits for room. Peak 272 MB. `TestLargeAnswersWaitForASlowRouter` |
| TTL leases were outside the budget | Grants never stopped | 100 bytes each, refused only in a full shard. `TestTTLLeasesCountAgainstTheBudget` |
| `recover` took a replica that was still reading its log for an empty one | It chose a shorter log, so the longer would be set aside. The largest log is the slowest to read | It refuses until all that answer have read theirs. `TestRecoverDoesNotTakeAnUnreadLogForAnEmptyOne` |
| `export` and `reopen` trusted a cluster file from before a split | The test saw no refusal. By reading, an export would have verified and cut over without the new shard | They share the check that `backup` had. `TestSplitAcrossMachines` |
| A Txn of compares alone could be stale | "All its operations are serializable" is true of none. etcd does the same | Linearizable. `TestATxnIsStaleOnlyIfItsClientAsked` |
| Plaintext admin ports on loopback answered under any host name | A web page whose name resolves to loopback is same-origin, and `GET /state` is all the data | Other names are refused. `TestAWebPageCannotReachLoopbackUnderItsOwnName` |
| A rule that denies missed three ways to a key | Open watches went on; a revoke deleted denied keys; TimeToLive listed them | Checked. `TestARuleThatDeniesReachesOpenWatchesAndLeases` |
| A rule of priority overrode a later rule that denies | In the manual's own example, the denied client could write under the first rule's prefix | Only rules without a level or flow decide access. `TestARuleOfPriorityLetsNobodyIn` |
| `--restore` on one machine, while its peers were down, made them set their data aside when they returned | Any higher epoch overruled a lower one. The shard then stayed down too, with a majority "lost" | A backup overrules only once a majority holds it. The first fix left routers following the lone replica's epoch and shunning the healthy two, which the test caught. `TestABackupOverrulesAShardOnlyFromAMajority` |
| A backup waited for a revision, which grants and renewals do not take, and asked a leader that no majority had confirmed | By reading | It waits for a log index that has passed the read barrier. `TestABackupFromAFollowerHoldsWritesThatTookNoRevision` |
| A Txn's work was not bounded | One write with 128 range compares over a million keys held its shard for 5.8 s | Its ranges are counted first, from the index's totals, and may cover the shard twice. A time limit would differ between replicas, and a fixed count would refuse one honest delete in a large shard. Deleted keys that are not yet freed are walked but not counted, since replicas free them at different times. `TestAWriteMayNotGoOverTheShardAgainAndAgain` |

## Found and left

- **A write is charged for its request, not its reply.** With 1,000 failing compare-and-swaps in flight that each return 1 MB, the
  leader, which alone builds replies, fell behind its followers. There were nine elections in 7 s, and a quiet writer waited
  2.6 s. No call failed. Charging the mean reply would not stop the first burst, and each new leader gets the whole burst again.
  The elections have since been stopped: see [failover-and-stalled-leaders.md](failover-and-stalled-leaders.md).
- **Routers hold large unary replies outside the lists' 512 MiB.** The same 600 Txns took a router to 2.3 GB, where the server's
  own limit dropped 48 replies. 150 sorted lists of 20 MB then took it to 3.3 GB. Since fixed: see [large-reads.md](large-reads.md).

## Suspected, and false

- Pooled batches, pages and calls being reused too early, and a state replaced under a read or a backup. 70 s under the race
  detector with 26 wipes, stops and handovers, beside lists, hashes and abandoned backups: no race, and equal hashes.
- A refusal for a write that ran, or a timed-out write that a read did not settle. In that run half the writers had deadlines
  of 1 to 60 ms: 8,705 writes ended in doubt and 79 were refused, and every key's version was as the next read had said.
- Races across processes: a race build of the whole cluster passed the drill with 18 kills of leaders.
- A million keys in one revision. A delete took 0.6 s and a revoke 1.1 s, and the watcher got all of each in one response.
- Keys with newlines, escapes, bad UTF-8 or 1.4 MB of name: `top` quotes and cuts them, and `/metrics` stays whole.
- The extreme limits, revisions and TTLs, and a Txn nested 3,000 deep: each is answered or refused within milliseconds.
- A backup with a cluster file from before a split: it was refused already.

## The code

`split` and `migrate` now share their parsers and their way of connecting. Their copiers stay apart: one moves leases as copies
within a cluster, and the other moves whole stores through a fence that can be undone. `operate` and `rolling` both poll
replicas, but one needs each log's end and the other the judged roles, so a merger would add fields and remove nothing. A search for
duplicates found import blocks and field switches. Two functions were unused, and are gone.

## The manual's caveats, tried as a user

Each warning in `docs/` was tried against a running cluster or read against its code, and the cluster file was fed in 60 respellings. None of those was misread.

| Fault | Fix |
|---|---|
| Rules have two sources, `apply` and each machine's own file, and either silently undid the other. A `drain` lifted a denial that was written on the machines; so did a new comment in a machine's file, for one that `apply` had sent | Neither lifts a denial by the way. One source alone would be simpler, but `keyspace up` has no `apply`, and an edit must work when the command's machine is out of reach. `TestADenialIsLiftedOnlyOnPurpose`, `TestAnEditLiftsOnlyItsOwnFilesDenials` |
| A rule that denies an identity was accepted without TLS, where it matches nobody | The file is refused |
| `certs --renew` skipped added clients, which would have expired, and dropped the names given with `--host` | It renews what is in the directory. `TestRenewalKeepsAddedClientsAndHosts` |
| One drill emptied a follower's disk while another replica might be down, and `--dir` promised to touch only the drill's keys | It needs a sound shard, and the help says what `--dir` allows |

Left as they are, since no other default is right: a merged range has one header for several shards' revisions; a lease ID that a client chooses on both kinds of port
names two leases; an import cannot find an override that it was not told of.

## Looking for rare failures

Every package was run again and again with the race detector on two shared cores, most of the timing-sensitive ones 15 times or more.

| Found | Cause |
|---|---|
| `TestDefaultShardDown`, once | The store's: [queued writes did not wait for a leader](failover-and-stalled-leaders.md#the-routers-queue-ignored-the-wait-for-a-leader) |
| A split's test hung, once | [clientv3's](a-new-shard-later.md#a-hang-that-was-clientv3s) |
| Fault tests timed out | [The test's proxy and clients](failover-and-stalled-leaders.md#two-cores-again) |
| `TestClosedLoopClientsAreNotRefused`, once. **Not fixed** | Two cores, shared with builds, ran it beside another package with `-parallel 6`, three times what `make test` uses there. The shard stored 6 writes a second, which fits the phase with 32 writers of 1 MB, so some would wait past the queue's 3 s. Starvation is inferred from the logs and was not reproduced |

The conformance tests build the store without the race detector. With `KEYSPACE_BINARY` naming a build that has it, all their packages but `kubernetes` and `drill` ran once
and showed no race. Only the tests of a router's memory failed, which the detector multiplies, and the one that needs a build without fault switches.

Following a call through the code found etcd's range convention converted in two places, a prefix's end in two and a RangeRequest encoded in two. They are now in `etcdwire`.
A traffic class, a reign and "is the peer remote" are each defined once. Three small functions named `printable` stay apart, since each escapes for another reader.

## Reads beside the writer, lean snapshots and overtaking

These were read again as a whole, with the newest changes to elections, the router's writer and the lists' room.

**Found and fixed.** The router's queue waits 6 s for a leader, but its limit fell back to 3 s the moment one appeared. After an election of 3 to 6 s, the writes that the first
window did not take were refused as overload. The longer limit now lasts a second more. `TestWritesThatWaitedForALateLeaderAreNotRefusedWhenItComes`

| Suspected, and not shown | Evidence |
|---|---|
| A detached read meets a freed, recycled or moved version | A throwaway test overwrote each freed version and made steps a sixteenth as long. In 22 runs of 500 entries, feeds and lists at past revisions matched a store that never compacted, and snapshots written beside the writer matched a quiet twin's |
| A store restored from a lean snapshot differs | In the same runs, over 300 such stores matched in snapshot, budget figures, past counts and changes |
| `Close` unmaps memory under a feed, hash, list or snapshot | 746 closes at random moments, and 119 under the race detector |
| Overtaking leaves a gap, a duplicate or a false notice | By reading, and 600 seeds of the model behind a late feed |
| A crash, a truncation or a peer's snapshot meets a lean save | By reading only. The file takes its name after the wait, and the manifest names it last |
| Turns in an election, or a new leader's longer patience, let a stale read through | By reading only. Both change timing alone, and a read still needs a majority |
| A list that is canceled while it waits keeps its room | By reading only. It keeps its place in the queue until its turn or 3 s, and gives the room straight back |

**Left, by reading only.** Overtaking reads a group of interests from the earliest of their cursors. If that revision is compacted or too large to send, the read does
nothing for any of them until the feed gets there too.
