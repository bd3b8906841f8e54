# Lists across round trips

## The problem

With 120,000 nodes, no apiserver had listed 2.4 million pods after 193 s, while [the stores' links were a fifth full](where-the-time-goes.md#120000-nodes-and-32-apiservers). The aim is 60 s, or a page of 10,000 pods in 250 ms.
[Our rig](many-lists-at-once.md) had no delay, so it could not show this. With 40 to 80 ms added to each read, as a get took there, it listed 14,000 to 16,000 pods a second. That is about what those stores had sent.

A stripe's page is 1 MB **unpacked,** and a list had two under way at each of five stripes. So it moved 1,000 pods in a round trip, in 3 MB of the link, or 0.4 MB for real pods. A client's page took eleven round trips.
A page that had been read early still took two, one after the other: to the ordering group, and to the stripes for a count.

| Option | Verdict |
|---|---|
| Replicas cut pages by their packed size | Every router's account of memory takes a page for 1 MB, older routers' too |
| More turns for all pages | Encrypted pods would come in bursts four times as large, which is what the turns are there to prevent |
| **A page's turn is as large as its stripe's last page was on the link,** and at least a quarter | Kept, for lists with a limit, which hold all their pages anyway. Memory is still counted unpacked. Eleven round trips become four |
| An early page's call asks only the ordering group | It would be served from a revision that a stripe has dropped. That is the right data, but not what a read would give |
| **It asks both at once** | Kept. Its revision has been read before, and the count is thrown away |

The profile also showed that a replica hashed each listed value three times: to foretell where pages end, to measure it, and to send it. Two of those read cold memory. Only the last is left.

## What it gains

In [the rig](trials/round-trip-rig.patch), the drill's client lists 200,000 pods in pages of 10,000 from two routers in turn, with TLS, and checks every value. Three rigs ran side by side, on 8 cores each of an idle machine.
Builds ran in turn, three times each. The first run of fa530fa4 was stopped at its time limit, and left no figures. The last four rows are of each run's fourth list. Its first took up to half as much CPU again, for fresh memory.

| | fa530fa4, two runs | f57efedf, three runs |
|---|---|---|
| **Five stripes, with 40 to 80 ms added to each read: thousands of pods a second** | 16 in all four lists | **32 to 36** in six |
| With nothing added | 65; 72 | 74; 66; 75 |
| Core-seconds for a GB then, routers' + replicas' | 2.8 + 1.5; 2.8 + 1.5 | 2.7 + 1.5; 2.7 + 1.6; 2.5 + 1.5 |
| One group: thousands of pods a second | 72; 59 | 68; 57; 69 |
| Core-seconds for a GB | 2.3 + 0.8; 2.5 + 0.9 | 2.4 + 0.8; 2.6 + 0.9; 2.5 + 0.8 |

Without the last option, on four busy cores, the first row went from 14 or 15 to between 22 and 27, in one run of four lists each. That option was not timed alone. In the model it saves one round trip of two.
**Hashing once gained nothing that we could measure,** though hashing had been 6% of the store's profile. Probably the misses only moved to the hash that is left.

## What stands in the way

**The aim of 60 s needs 40,000 pods a second, and is missed** with those round trips: the first row would take 67 to 75 s. Six of its 20 pages came before the routers read early, so a longer list should be somewhat quicker.

**On separate machines the lists took [218 to 262 s](where-the-time-goes.md#120000-nodes-beside-it),** in one run with the larger turns and four stripes. So the rig's gain did not show there, and round trips were not the only limit.
In 30 s of it, an apiserver got 12 to 24 pages of pods, while it also listed the default shard. Most of their machines had two or three idle cores. The stripes' stores sent 54 to 173 MB/s, and six of eleven had their tunnel's thread over 80% busy.
A list is paced as spare traffic, down to 2 MB/s for a connection, whenever a flood keeps a queue on its way. We suspect that, and the tunnels, but did not read the sockets' rates. Read those next.

- A stream, or a list with no limit, still moves 12 MB unpacked in a round trip. It would otherwise hold memory that its client may never read.
- An unstriped shard still has six pages under way.

**The aim of 1.5 s for a GB is missed:** it is 3.3 on one group and 4.2 on five stripes, as before. [The limit is 1.7](many-lists-at-once.md#the-roofline). These are shares of the store's CPU, from one profile of five stripes on busy cores, before the hashes went:

| | Share |
|---|--:|
| The client's connection: the cipher, copies and the system call | 23% |
| Unpacking, of which the literals' code is 13 | 22% |
| The replicas: the search and hashes 10, and sending 9 | 19% |
| The routers' reading of their links | 10% |
| Parking and waking threads, and the runtime's monitor, in 20 processes | 18% |

No one part is large. Lists that take four times as long cost the replicas twice as much, from which we estimate that 0.6 s of their 1.5 is the idling of 18 processes.
