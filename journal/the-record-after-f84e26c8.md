# The clients' record, and a try at each fix

A model that wrote none of the product's changes tried each fix as it landed, from the manual, with stock clients on real processes. It also recorded what clients sent and got back under faults.
All of it ran on three cores of a machine that others kept busy, so it judges answers and not times. The rigs draw new random numbers in each run, and are not part of the project.

## What it found

**One open door.** A gateway that reached the store but not its apiserver kept that one's last settings with no limit in time. The apiserver was restarted with an audit policy and with encryption of Events.
A minute later the gateway still stored an Event, in plain text and unlogged. The design had taken an apiserver that is silent to the gateway for one that answers nobody. It was found by doubting that one sentence of the code's comments.

**A missing limit.** With every apiserver frozen, renewals failed 5 s after the rules' shard stopped too. The manual did not say so.

**A wrong proof,** among [nine limits](nine-limits-checked.md).

## The fixes

| Fix | What was tried | Result |
|---|---|---|
| No lease is renewed across a recovery | Seven shapes of lease, over ten kinds of recovery and restore, and three before `finalize` | Just the leases with something in that shard were refused. Refused keep-alives kept no key past its TTL |
| A lease ends at one revision | 2,155 leases of ten keys, while 12 faults stopped stripes and the ordering group. A watch, and lists of three kinds | No wrong answer. The same rig gave 1,351 on f84e26c8 |
| The upgrade from f84e26c8 | Four runs under load: half way and back, with kills and a change of stripes, with a machine dead, and with a stripe paused at `finalize` | Nothing was lost. With no fault, none of 28,905 writes failed, and the longest gap was 134 ms |
| An orderly shutdown | 16 shutdowns of three and five machines in random orders, under load, after which a minority stayed dead | Each served within 9 s, by itself or by the command that `status` gave. No acknowledged write was lost |
| A dropped machine's certificate | Names with spaces and no unit. A dead store and a machine of routers were dropped after a full restart, and the cluster restored | Shut out. If they had died before the upgrade, the command failed as the manual says |
| Refused watches | A rule denied a running watch, alone and beside others, in Python and Node | Each was told, and later watches worked |
| A proxy's Compact | Through the proxy on both kinds of port, and from etcdctl, Python and Node | Only the proxy's on the unified port was refused |
| An import asks an apiserver | A real one on two etcds, under writes, with custom resources named `nodes` and `events`, and a dead aggregated API | Both forgotten overrides were named, one of which had no object. The right command passed five of five times |
| An export to a snapshot | Under writers, after random calls. Twice the command was paused until its fence lapsed | etcd had every acknowledged write, and the same revisions, versions and leases. The paused runs wrote no file |
| Audit | An apiserver restarted with a policy that names one node | 40 Events were stored, and 40 logged |
| Direct writes with the apiserver frozen | Through another apiserver: a webhook, a label, a policy, a quota, a namespace, a binding and a role | Each stopped the writes within about a second |
| Gateways share the nodes | 720 of client-go's reflectors behind the shipped HAProxy file | No gap or stale cache. A gateway's restart and an apiserver's death cost no list, a gateway's death 38, and the second apiserver's death 53 |

Three alarms were the rigs' own: a recovery that had deleted no folder, a first put that was refused and not repeated, and `cap`, which exits 1 while a router is down.
