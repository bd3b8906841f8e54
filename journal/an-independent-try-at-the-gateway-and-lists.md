# An independent try at the gateway and at lists

The tester wrote none of this code, and set each cluster up from the manual. All ran on four cores of a busy machine, so no time here is a measurement.

## The store

`faultcheck` made the records of writes, gets, watches and leases. A second program sent crowds of like lists on two connections, wide and narrow, paged, sorted, without values and at old revisions, and gave up one in eight.
It compared each answer with a model that it built from a watch, and checked that watch against the writers' acknowledgements.
The faults were kills and pauses of two processes at a time, crashes of a machine, and 2 to 21% of one machine's packets lost.

| Load | Shard | Faults | Checked | Wrong |
|---|---|--:|---|--:|
| `faultcheck`, busy and sparse, once gets shared their questions | Six stripes, normal | 67 | 113,000 writes, 29,000 reads | 0 |
| `faultcheck`, busy | Six stripes, bulk | 41 | 248,000 writes, 21,000 reads | 0 |
| A crowd of 68 listers | Four stripes | 19 | 22,000 lists | 0 |
| Old revisions, watches from them, and Compacts, on disks so small that history was kept in memory alone | Plain, and two stripes | 27 | 70,000 lists, 4,400 replayed events | 0 |
| All of those across the upgrade from f84e26c8 and `finalize`, three times, with no packet loss | Three shards | 101 | 105,000 writes, 67,000 lists | 0 |
| That upgrade and `faultcheck` again, with routers that share gets' stamps | Plain and striped | 76 | 156,000 writes, 19,000 lists | 0 |

No revision was served after a Compact past it had been answered.

## The gateway

| Tried | Found |
|---|---|
| `keyspace-gateway check` on 1.33, an emulated 1.31, six apiservers that must be refused, and eight mistaken command lines | Each verdict was right. For an apiserver without its overrides it takes 34 s, and says only "no answer has come yet" |
| A real kubelet with 40 crashing pods, before apiservers that were frozen four fifths of the time, and then upgraded from 1.33 to 1.34 | Every stored restart count was the node's, and direct writes never stopped. One kubelet sends one status at a time, so **none was put off,** and its reaction to that is still untried |
| A real kubelet and kube-proxy, with gzipped watches, through kills and freezes; and 198 reads by another node | Both stayed current, and no Secret leaked |
| 150 nodes on a link of 1 or 4 Mbit/s, with 5% loss, a killed apiserver and a shutdown | Nothing acknowledged was lost. Afterwards no room was held |
| Audit and encryption: 30,000 calls, twice, through a rotation of the key, a kill, a shutdown and rotations of the log | Every success had its two records in one log, with an apiserver's fields. Nothing was stored in the clear |
| 19 set-ups of those, most of them mistaken | All were safe but one: a copy of the policy with a lower level than the apiservers' is believed |
| A flood from a workload drawn at random | The dashboard's queries named its namespace, and `keyspace top` the workload |

The libraries logged a line for each value that they could not decrypt, and three for each lost audit record. That is now limited.

**Missed.** The real kube-proxy passed while [a gzipped watch could lose its initial events](bugs/a-gzipped-watch-lost-its-initial-events.md), which another reader found. That needs a snapshot that fails, and none of these runs forced one.
