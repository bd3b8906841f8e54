# Sweeping dictionaries

**Problem.** A dictionary [kept text of deleted values](bugs/dictionaries-keep-deleted-values.md) in replicas, routers and files, for as long as any value used it, and for ever in the newest four.
Zeroing unused text had worked for backups, which rename the dictionary in every value. A running replica cannot: digests cover the stored bytes, and readers hold no lock.

**Decision.** A sweep. The leader adds a trimmed copy of the newest dictionary, and 10 s later logs an entry that closes all older ones. Each replica then replaces those with *remnants*.
A remnant lists the IDs that it stands for, and has its own hash as its ID. So no value changes, and one ID still means one text. `state/sweep.go` states the invariant.

The rejected options below were judged on paper, unless they say otherwise.

| Who works out the remnant | Verdict |
|---|---|
| The leader, which logs the text | A leader that lacked a key would destroy that value in the sound replicas. Stripes' replicas also end a compaction's grace at different times |
| Each replica, when it likes | Safe, but their remnants differ, so a router's copy suits only one, and old values come plain from the others |
| Each replica, from its versions at one entry | Taken. Safety is local, and only speed needs agreement. A replica that misses a sweep agrees again at the next |

| How a router unpacks an old value | Verdict |
|---|---|
| The replica renames each value on output | A copy of every value in lists and feeds |
| The router asks with the remnant's hash, and looks the old ID up in it | Taken. A lagging replica does not know that hash, and sends the value plain. Beacons carry a sum of the held set, so an idle router follows too |

| What becomes of the open dictionary | Verdict |
|---|---|
| Close it, trim it, open it again | Writes in flight are refused, and the rest go plain meanwhile |
| Learn a new one | A quiet shard has no samples, and each sweep would add one, up to the learner's limit of 32 |
| A copy with the text that its own values take | **Built, and wrong.** Values that are not rewritten name the older ID, so after two sweeps the copy had lost their text, and their updates went plain. A test of the count found it |
| A copy with the text that any live value would take | Taken. The leader packs every live value once, in short reads that hold no history |

A dictionary and its copies join in one remnant, so 40 sweeps that each trimmed something left 2 dictionaries. My first idea was to join by OR. That is wrong: a value with zero bytes can take them from a trimmed place.
So the trimmer keeps a mask, and two that disagree under it stay apart. That needs a write which takes the trimmed text between the leader's pass and the switch, so it should be rare. It was not measured.

**Cost.** 100,000 made-up values of 60 kinds, with a dictionary of 80 kinds, three runs on a busy machine, so only indicative.

| Value | Leader's pass, each | Each replica's pass, each | Lock held to finish | Packs to, before and after |
|---|--:|--:|--:|--:|
| 700 B | 2.5 to 2.7 µs | 0.52 to 0.58 µs | 3 to 5 µs | 80 B, 80 B |
| 5,000 B | 12.4 to 12.9 µs | 2.1 to 2.6 µs | 4 to 5 µs | 446 B, 446 B |

A replica's pass holds history, as a comparison's does, and gives up by the rule for backups. A sweep that discards text also costs a snapshot, unless one comes anyway within a twelfth of the gap between sweeps.
A kind of value that has wholly gone, and returns, packs badly until the learner has seen it again.

**In a flood the cost is not known.** Four drills at a tenth of full scale ran in turn on four cores of a busy machine. None had a wrong answer, and the noise hid the rest.

| Sweeps | Lease write p99 | Event write p99 |
|---|--:|--:|
| None | 356 ms, 12.8 ms | 2.2 s, 1.9 s |
| One after another, in every shard | 14.4 ms, 475 ms | 5.0 s, 1.7 s |

**Tests.** `TestSweepsChangeNoAnswerAndLeaveNoDeletedText` compares three lagging replicas, and routers with stale sets, against a plain store. Five faults were put in by hand:

| Fault | Caught by |
|---|---|
| No wait for a grace | It, at 8 seeds of 8 |
| A dictionary that was added again is removed | It, at 7 |
| Any remnant of the router's will do | It, at 8 |
| No wait for a paused read | `TestASweepWaitsForAReadOfDeletedValues` |
| Remnants join though they disagree | Nothing at first. Now `TestADictionaryAndItsTrimmedCopyShareARemnantOnlyWhereTheyAgree` |

`TestTheReplicasFilesLoseTheTextOfDeletedValues` searches a running cluster's files, whole and striped. With a history of 1 s, the text had gone after 38 and 35 s. At first its whole shard passed with the trimming taken out, probably because its writes had the learner replace the dictionary. It now pauses them, and both cases fail that way.
`TestPackedValuesMeetFaults` passed once, in all three layouts, on a build that began a sweep every few seconds. The simulation has no sweeps.
