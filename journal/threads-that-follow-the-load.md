# Threads that follow the load

**Problem.** At 6,000 renewals a second, the lease shard's three replicas and its router took 2.2 to 2.4 cores, and the aim is 1.2. Applying the writes is about a twentieth of that.
Most is waking threads. While a process has a spare thread, Go wakes it for each goroutine that becomes ready, and on a virtual machine that costs more than the goroutine's work.

| Option | Verdict |
|---|---|
| One thread, always | [Tried before](fewer-commits.md): a list, a snapshot or the learner holds it, and the p99 was 29 to 53 ms |
| Two, always | Keeps most of the wake-ups, and halves the shard's peak |
| **As few as the last half second needed** | Taken. All come back within 25 ms when they are 85% busy or goroutines wait for them, and at once before any long piece of work |

One build ran with and without it, three times each in turn, on a quiet machine with 32 cores. The renewals ran on the rig for 4 s.
The lone caller used clientv3 on `keyspace up`. After 2.2 s of that, 3,000 puts came at once, three times in each run.

| | Cores | Renewal p99, ms | A lone put, ms | The burst, ms |
|---|---|---|---|---|
| Four threads each | 1.53, 1.55, 1.56 | 6.0, 5.7, 5.8 | 1.15, 1.28, 1.32 | 66 to 98, median 78 |
| Following the load | 1.63, 1.24, 1.41 | 8.6, 5.7, 5.9 | 1.14, 1.23, 1.21 | 53 to 108, median 80 |

So by itself it saved a tenth in the median run, a fifth in the best, and nothing in the machine's first. Its commit says a quarter, which these runs do not bear out.
We supposed that runs this short include the time in which a new shard learns its dictionary with all its threads. But one run of 15 s, on a later build, took 1.50 cores at a p99 of 6.0 ms.
So the processes may keep their threads for much of the time. A collection could fill one window of 25 ms, which doubles the wait. That was not checked.

**What it costs.** A lone caller loses nothing. The first burst of each run took 94 to 108 ms, against 76 to 87: about the 25 ms in which the threads come back. Later ones lost nothing, since a process that was
caught short waits twice as long before it gives them up again.
