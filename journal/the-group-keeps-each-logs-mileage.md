# The group keeps each log's mileage

**Problem.** A restarted replica voted on its own machine's word: a witness, an operator's `vouch`, or `disks_never_rolled_back`. None of those knows that the replica has run from another log since.
Independent testers [lost an acknowledged write in four ways](bugs/a-stale-log-voted.md). In each, the peer that helped to elect the stale log had seen the newer one, and nobody asked it.

## The mechanism

A log's **mileage** is three numbers, compared in order: the last term in which it had a leader, its starts that met a leader, and its writes of entries.
Every message between replicas carries the highest mileage that the sender knows of each member. Every write to a log stores the same table. A new start, of any member, is stored at once.

A replica that hears a mileage of its own that is past its log's marks that log as lost, before it acts on the message. No witness, seal or operator can prove a lost log.
It needs a message from a peer before it can vote for it, count its vote or acknowledge its entries. So it joins no quorum with a replica that knows better.

Three more rules close the edges:

- For its first 12 ticks, a restarted replica neither votes nor answers until it has heard a leader or every peer. Otherwise a peer that was away could elect it just before another objects.
- A follower that has lost its leader refuses appends whose sender is behind what was then known of it. A leader that is resumed with its memory would make new entries under old terms and indexes.
- For that reason a replica that has led in this run sets its files aside, where any other keeps them and catches up.

A good log is never behind. A replica tells its mileage only once that is synced, and a rebuilt log is proven in a term after any in which its former self had a leader.
The simulation fails at once if a disk that kept everything is marked as lost.

## Options

| Option | Verdict |
|---|---|
| Mend the witness: one note for all users, and no trust in a log with higher write numbers | A reboot at the remount, a container with its own `/dev/shm`, or a snapshot with memory still fools it |
| Give each log and run a random name, which the group commits | Names have no order, so a peer that was away cannot tell whose is newer. A snapshot of a running machine has the current name |
| Tell only the committed index that each member holds | Needs nothing new in a replica's own log, but lags by an entry, so a restart on a quiet shard goes unrecorded |
| Have the receiver refuse all messages with an old mileage | Relayed appends and snapshots are overtaken all the time, and the stale replica would never learn to rebuild |
| Compare once for each connection | Followers would store nothing of each other between elections |
| Keep mileages at cluster version 9 too | The older build drops them from a log, which would look stale after going back and forth |

Only the chosen one was built. The others were rejected by reasoning.

## What nobody can know

If every replica that answers has been away since before the copy was made, they see exactly what they would see had the replica crashed then. To refuse would stop every shard that has one machine dead
and restarts a process on another. The same holds for a copy that was made within the last entry or two before they left.
A log that was rebuilt elsewhere is different: its welcome took a majority without it, and each of those stores the new start as soon as it hears of it.

## Cost

Each message and each write to a log grows by 4 to about 10 bytes a member. Each start costs every replica of its group one more small synced write.
A restarted replica with a silent peer and no leader votes up to 300 ms later. Throughput was not measured. It needs cluster version 10, so an upgraded cluster has it after `finalize`.
