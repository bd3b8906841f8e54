# The promises on separate machines

[The check on five machines](checking-five-machines.md) ran in network namespaces, where a power cut loses no unsynced write. This one repeats it on
virtual machines, where it does. It was made by someone who wrote none of the code, and changed none.

Five stores of 8 cores had TLS, five lease replicas and three stripes of events. One more machine ran four `faultcheck -keep-history`: on leases (2,000 swaps a second),
events (`-mix varied`), pods (`-mix packable`) and nodes (`-mix sparse`). Another ran `keyspace drill --cluster`. The busier stores used 70 to 80% of their cores.
Witness files were deleted after each power cut, as a reboot would.

| Run | Build | Flood | Faults, in order |
|---|---|---|---|
| 1, seed 11, 215 s | 4e67ff4 | 49,500/s | Power cut of one; pause; partition; one-way out; one-way in; a client cut from two routers' machines; a wiped machine; a disk at 4 MiB/s; power cut of all; two machines cut from three; pause of all |
| 2, seed 11, 215 s | 0544bf8 | 49,500/s | The same. The events' budget was raised 3 s before the end (finding 1) |
| 3, seed 12, 165 s | 2fed25d | 67,500/s | A power cut while another disk is at 3 MiB/s; power cut of all; replies to clients lost, with a pause; a wiped machine, and a power cut of all 3 s into its rebuild; two machines unheard by three; 10% loss and reordering, with a pause |

## Results

Eleven records hold 1,528,000 answered writes, 58,800 refused and 27,100 timed out. The drill stored 18 million events beside them, with no wrong answer,
undelivered write, lost pod or dead node.

| Promise | Result |
|---|---|
| An acknowledged write survives power cuts of one and of all, and a wiped disk | Kept |
| Keys are linearizable, and revisions are in one order over all stripes | Kept |
| A write runs at most once | Kept |
| A refused write is not applied: no leader, overload, or no space | Kept |
| A read settles a timeout | Kept within the manual's limit. **One write, with a timeout of 300 ms, landed after a read had missed it** (run 3, leases). 2,135 timeouts were probed so |
| Lists show one revision; range deletes; values come back byte for byte, packed or not | Kept |
| Watches have no gap, duplicate or disorder | Kept: 5.2 million events |
| A TTL lease never ends early | Kept: 5,100 leases |
| Replicas hash alike afterwards | Kept, in all three runs |
| Writes resume after a power cut of all | The longest gap was 3.4 to 9.2 s, of which the machines were off for 2 or 3 |
| Leases keep 99.9% and 100 ms beside a flood | Not judged. The drill failed both in every run (90 to 95% stored), since the faults took the lease routers and the lease quorum too |
| Backups, splits, the upgrade, roles | Not repeated |

## Findings

1. **Run 1 gave no verdict on events.** A disk of 8 GiB limits the events' budget to 2.3 GiB, and the flood filled it. The record's last put was refused for space, rightly,
   and `faultcheck` then drops the record. Run 2 had the same seed, load and faults, and raised the budget with `keyspace apply` after them, so its record covers 100 s of a full shard.
   `keyspace plan` had shown 12 GiB, since it knows no disk, and it does not say so. Not changed.
2. **Each new leader lets a flood into the reserve for some seconds**, since it knows no tenant's rate. In run 1, after the power cut of all, the full shard stored
   about 250,000 events in 10 s, for one second at the whole flood's rate. The budget was not passed. Not changed.
3. The quiet tenant was refused for space 781 times in run 1. At 33 events a second it asked for more than the last of the 200 flooding namespaces, so this is the documented rule.
4. With both lease routers on the two machines that the other three could not hear, leases had no service for those 6 s, though the shard had a majority.
   The manual says so. Routers beside the clients avoid it.
