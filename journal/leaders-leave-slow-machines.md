# Stripes' leaders leave slow machines

## The problem

Keys are hashed evenly, so the slowest stripe sets a shard's rate, and a leader does about twice a follower's work. At full size, hosts withheld 30 to 67% from single stores.
A leader already handed over when its ticks were late. But a wide stripe's leader that used an eighth of a core was exempt, since on the one-core stores [its own packets had sent leadership round all three replicas](packets-for-each-pair.md). So exactly the loaded leaders never moved.

## The options

| Signal | Verdict |
|---|---|
| The machine is full, and a follower's is not | That is every leader on one-core stores. The load follows, and it circles |
| Each replica remembers how much CPU it had left when it last led, and the best leads | It finds the fastest machine by trial, at two handovers for each stripe in every flood. It needs a new field in Raft's messages. Not built |
| **Only load that would not follow:** what the host withholds, and other programs | Built |
| Move keys | A change of stripes copies a shard, which is far too slow for a host's busy minute |

`cpuload.RoomNow` judges the last 3 s. A machine is *taken* if its host withholds 30% of the time that it wanted, or if it is 90% busy and the replica has under an eighth of that. It has *ample* room under 60% busy, with under 10% withheld.
A replica of a striped shard reports that as the lateness which messages already carry, so the existing policy does the rest. A taken leader hands over only if a majority of the voters have ample room.
One rule is new: a handover that is not urgent skips a successor that is starved. Otherwise leadership went back to its usual place every minute.

Gets by key go to the leader, so they move with it.

## Seen

Three one-core stores had three stripes and 200 Events a second, and three busy loops then took one store's core for 12 s. One run each, on a busy machine: before, no leader moved. After, that store's leader did.
The write's p99 was 53 and 44 ms, which at that load says little. **A host's withholding was not played,** since one machine cannot make it. Only `TestOnlyOthersLoadTakesAMachinesRoom` covers that half.

## Not built

A follower on a slow machine still sends changes to the routers that chose it. With three stripes or fewer, a router leaves a feeder that lags. With more it keeps one helper until that fails a read.
Having a taken helper refuse reads would move them, but where all machines are full every router would then dial anew twice a second. It needs the room in each beacon.
