# A suspected wrong proclaimed value, not reproduced

**Suspected by** an independent recorder that ran elections on 78f442b, with power cuts, on a badly overloaded host. One run of about thirteen had one finding, `wrong_proclaimed`.
Its source and output are lost, so the name is all that we know.

**What we ran.** A new recorder called Campaign, Proclaim, Leader, Observe and Resign beside puts and compactions. It used two plain shards and a striped one, their own ports and the
unified one, and calls that share a lease. Three or five machines, with up to 100 busy loops, shared four cores. Every value was unique.

| | |
|---|---|
| Runs | 16: 14 on 78f442b, and 2 with the fix below |
| Faults | 478 kills, pauses and cuts. 93 were power cuts of one machine, and 24 of all |
| Calls | 263,278 |
| Acknowledged | 76,732 Proclaims, 68,033 Leaders, 11,661 Campaigns and 6,743 Resigns |
| Applied after an error that left them in doubt | 6,082 Proclaims and 12,747 Campaigns |
| Observed | 169,585 values, on 5,799 streams |
| Wrong answers | None |

A power cut killed the processes unheard and lost `/dev/shm`. It did not lose unsynced writes.

The checker takes the keys' history from three routers. Each change must be one call's, and no refused call's. Each answer must fit that history, real time, and the rule that a read settles a time-out.
An observer must get every value of every leader, in order. It caught each of four broken builds: a serializable Leader, an Observe that skips leaders, a Proclaim that is not tied to its client,
and a router that forgets that a write is in doubt.

**What a checker could take for a wrong value.** All three are allowed. We cannot tell whether the lost finding was one of them.

- A Proclaim that was given up lands after a later one that was acknowledged, with no linearizable read between. [A write settles nothing](../docs/guarantees.md#how-a-timeout-is-settled).
  It happened 6 times, once with no fault. This is our best guess.
- A Campaign wins with the value of an earlier one, with the same lease, that was given up and landed after it: 3 times.
- An Observe's header has the revision of a batch of changes, at which its value has already been replaced: 12,472 times. etcd's Observe passes on its watch's header too.

**Found on the way.** [A Campaign that was refused for memory could win](bugs/a-campaign-refused-for-memory-wins.md). That takes a port whose 1 GiB is full, so it is unlikely to be the same finding.
