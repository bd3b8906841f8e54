# The catalog at size

**Problem.** `apply` on 300 machines took 3 to 5 s, one with stripes timed out, and 1,000 machines were to come. We read the code for all that grows as the square of the machines.
A file for 1,000 machines and 1,800 replicas has 119 KB.

## What changed

| It grew because | Now | By itself |
|---|---|---|
| Each revision sent the whole file to each machine | It is compressed with the receiver's file as zstd's dictionary | One changed line of 148 KB takes 75 bytes |
| `restart` took a revision for each process | Waves double from one replica up to an eighth of the groups | Under half as many revisions for 35 groups, in the simulation |
| The leader went over all machines after each answer | It looks at the one that answered | Not measured |
| A starting machine asked every store, up to ten times a second, and each sent its file | It asks a few at random, less often, and fetches each state once | Not measured |
| A command made a TLS handshake with each process | Beyond 128, supervisors ask 48 each. A relay that is slow to accept is passed over | Not measured alone |
| An `apply` ended only in a round in which every group was settled at once | Each must be found so once, after the moves | The likely cause of the timeout, which we did not reproduce |
| The controller built the file once for each group that changed, and committed at once | It builds it once, and gives other groups' orders a second to go first | The second part: 20 deaths among 210 machines on three cores took 65 and 41 s, and then 31 and 40 s. That is within the noise |
| A question to a group waited 3 s for a dead member, whenever its leader was changing members | It waits 0.6 s for a silent machine | Not measured |

To let each supervisor answer for its own processes saves nothing with one process to a machine. To answer from the leader's heartbeats would make `status` 2 s old, and need a quorum.

## Measured

`scripts/time-apply.sh` ran each machine as processes of one computer. Each row is one run, with three commands of each kind.

| Machines | Replicas | Cores | `status` | `apply` |
|---|--:|---|--:|--:|
| 300, before | 17 | 3, busy | 0.08 s | 3.5 to 8.3 s |
| 300 | 17 | 3, busy | 0.07 to 0.09 s | 3.0 to 3.1 s |
| 300 | 17 | 32, quiet | 0.06 to 0.08 s | 0.55 to 0.61 s |
| 1,000, with TLS | 425 | 32, quiet | 0.23 to 0.25 s | 7.6 to 9.2 s |
| 1,000, with TLS and the default stripes | About 820 | 32, quiet | Not whole after 140 s, with no core idle | |

So it is mostly the cores that meet the target of 1 s. The build from before did not run on the 32.
The last row ran while each starting machine still asked the same 32 others. On 60 machines, idle replicas and routers took five times the CPU of the supervisors, so it may not fit in any case.

In the controller's simulation, 20 deaths among 1,000 machines with 1,800 replicas healed in 9 revisions, of which 5 changed the file. The decisions took 2.5 s of CPU.
With 1,000 real supervisors, 20 deaths had not healed when the run's limit ended it, about 20 s after `heal_after`. One new file costs that computer some 8 s.

## Where the voters sit

The first five machines with replicas got the seats, and in a large plan those are exactly the lease shard's. Among 1,000 machines the leader sends 500 messages a second, and one heal of 21 replicas took it 1.2 s of CPU.
Beyond 64 machines, seats now go to machines with no critical process, then no ordering group, then no leader or router. The gain was not measured.

With `-machines 1000`, the controller's simulation kills 21 machines of one zone, the catalog's leader among them, and delays each answer by up to 2 s. Every group was whole 22 s after `heal_after`, at revision 8.

## What is left

With 25 of a file's 1,000 machines running, an `apply` took 2.2 to 3.2 s on three cores. The command itself used 0.8 s of CPU, a good part of it to read and write YAML, and a supervisor at most 70 ms. So separate machines will not bring it under 1 s.

Every process still parses the whole of each new file. At 1,000 machines that takes 35 ms, and about as much in the collector. A quarter is the YAML library's search for duplicate keys, which is quadratic.
Separate machines do that side by side. To give each process only its part of the file would end it.
