# Log that is kept for a slow follower

**Problem.** A leader keeps log that its snapshot covers for as long as a follower that answers still needs it. Without that, a follower that is rebuilt
under a flood finds the log gone when its snapshot has arrived, and starts again. The limit was four times the size at which a snapshot falls due. The default
budget allows for 2.5 times the data, on three quarters of the disk. We had chosen the two numbers in different packages, and never compared them.

The [independent check](independent-check.md#the-fourth-check) capped one follower's disk at 12 MiB/s, on disks of 7.8 GiB. The healthy leader's disk was full after 107 s, and
the lease replica on it stopped too. Every majority then needed the slow disk: the lease p99 was 1.1 s, and events stopped for 99 s. Our own runs had
large disks, where memory sets the budget, or floods of under a minute.

| Option | Result |
|---|---|
| Lower the four to fit the budget | Not built. It shortens what a rebuild may take on every disk, and knows nothing of other programs' files |
| Keep nothing once the disk is 85% full | Not built. A large disk that stays that full could never rebuild a follower under a flood |
| **Keep such log only while twice as much is free** (811f40d) | The same run: the disk peaked at 5.5 GiB, 99.7% of events were stored, and the lease p99 was 20 ms |
| Truncate when a replica opens its log on a full disk | Not built. Truncation first writes a record, which needs space, so it would take a reserve file. A disk that something else fills at a stroke still needs an operator |

The rule needs no share for each replica: several leaders on one disk each yield as the free space shrinks.

Truncation had run between snapshots, every ten seconds, so it waited for a save that can take a minute, just when the disk fills fastest. It now has a loop of its own, and looks at the disk each second.
On a quiet machine with a large disk, `long-rollout` stored all 150,000 events a second at a write p99 of 14.5, 14.5 and 16.6 ms, against 21.6 and 14.3 before. A third run of the old build lost 9.6 cores to its host.
