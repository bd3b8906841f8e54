# Leaders leave slow machines

## The problem

Keys are hashed evenly, so the slowest stripe sets a shard's rate, and a leader does about twice a follower's work. In one run at full size, hosts withheld 66, 31 and 16% from three stores.
The pods' ordering leader stayed on a starved machine, and a pod's write took 108 ms at 900 a second. The lease leader fell silent on the worst one, and 108 s later was handed leadership back, to spread leaders.

A leader already handed over when its ticks were late, but only if a majority were four times less so, and not if it was busy. A wide stripe's leader counted as busy from an eighth of a core,
since on one-core stores [its own packets had sent leadership round all three replicas](packets-for-each-pair.md). So exactly the loaded leaders never moved.

## The options

| Signal | Verdict |
|---|---|
| The machine is full, and a follower's is not | That is every leader on one-core stores. The load follows, and it circles |
| Each replica remembers how much CPU it had left when it last led, and the best leads | It finds the fastest machine by trial, at two handovers for each stripe in every flood. Not built |
| **Only load that would not follow:** what the host withholds, and other programs | Built |
| Move keys | A change of stripes copies a shard, which is far too slow for a host's busy minute |

**My first form was wrong.** It had three grades of room, for striped shards only, and passed them as lateness so that no message changed. A leader then needed both followers under 10% withheld.
The figures above came ten minutes after it was done, and it would have moved none of those leaders. Hosts starve many machines at once, so the rule must compare.

## The rule

`cpuload.RoomNow` judges the last 3 s, while a group has writes. A replica's *slowness* is the percentage of its machine's wanted time that the host withheld.
Outside the critical class, which has the first call on its cores, it is at least 50 if other programs fill the machine, and at least 28 if that is 75% busy. Followers send it with their messages, from cluster version 11 on.

- A leader at 30 or more hands over to a voter at half of its own or less, after the usual cooldown, which doubles.
- A follower that would do so if it led does not count as well. So leadership returns to it only after 30 s without that.
- No handover that can wait goes to a replica whose ticks are late.

Gets by key go to the leader, so they move with it.

## Seen

Three one-core stores had three stripes and 200 Events a second, and three busy loops then took one store's core for 12 s. One run each, on a busy machine: before, no leader moved. After, that store's leader did.
The write's p99 was 53 and 44 ms, which at that load says little. **A host's withholding was not played with real processes,** since one machine cannot make it. The simulation plays the figures above.

## Not built

A follower on a slow machine still sends changes to the routers that chose it. With three stripes or fewer, a router leaves a feeder that lags. With more it keeps one helper until that fails a read.
Having a slow helper refuse reads would move them, but where all machines are slow every router would then dial anew twice a second. It needs the slowness in each beacon.

A group that counts as idle measures nothing, and so stays where it is. That includes a wide bulk stripe whose entries have under 64 writes.

## Stripes piled up

With [120,000 nodes](where-the-time-goes.md#has-the-store-become-slower-at-120000-nodes), three sets of three stores out of five ended with three or four stripes' leaders on one machine. Its tunnel was full, and those stripes took 2.5 times as long as the others.

I had written that only load which would not follow counts. But I had forgotten that the leader's own load arrives where another stripe's already is. The measure leans the same way: a host delays each wake-up, so a machine with little to do has
a larger part of its wanted time withheld. One set's idle machines showed 34% and its full one 24%, so each move invited the next.

| Option | Verdict |
|---|---|
| Count each machine's leaders, and compare what one leader gets on each | Exact, but a replica knows only its own group, so it needs a new message or more shared memory. Not built |
| Never move a stripe for its machine | One host withheld 69% of what its machine wanted, and the slowest stripe sets the rate |
| **For a stripe, count half of what is withheld** | Built. It leaves from 60%, for a machine at 30% or less, where half a machine is about what it had |

Ordering groups and shards without stripes keep the 30%, since their delay matters more than their load.
