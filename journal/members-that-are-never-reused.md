# Members that are never reused

**Problem.** A replica moved by keeping its Raft ID and starting empty elsewhere. A shard of three therefore had two copies for as long as the copying took, and one more death stopped it.
Every peer first had to shut out the old address, so one dead peer blocked all other moves. Nothing could remove a member, and a lone replica could not move.
A growth restarted the shard's replicas and routers. Nothing that heals a cluster by itself can be built on that.

**Choice.** The group's log holds a roster: each member's ID, machine, address and role. `roster.Next` is a pure function from the wanted places and the leader's report to one step.
A move is add, promote, hand over, demote, remove. Each order names the roster version that it was chosen for. The machines' file only copies what the log says.

| Question | Options | Why this one |
|---|---|---|
| What is the new member called? | A new name, such as `leases-4`. **The old name** | Scripts and hand-written `placement` entries rely on names. The price is that `status` has the name twice during a move |
| Which ID? | The next number, with a table of slots for the bit sets. **The next number that leaves the seat when divided by 8** | Name and bit then follow from the ID, so no table travels, and old IDs need no migration. An ID whose bit is in use is skipped |
| What does an entry hold? | The difference. **The whole roster** | `recover` can then replace every member in one entry. A log that is two moves old names no quorum that still exists |
| Where does a snapshot hold it? | In the state. **In the metadata** | A replica votes before it has loaded its state |
| Joint consensus? | **No** | Seals and the restart without a leader count simple majorities. The price is four voters for a moment, and losing the zone that has two of them then stalls the group |

## Removal and a distrusted disk

After a power cut nobody's disk is trusted, and the old rule was that every replica which any log names must answer. A removed member never will. So whom can we excuse?

- **Wrong guess: anyone that some log shows as removed.** The removed voter may be one of the two that hold the last entries, or may have a vote from a peer that has since lost its disk.
  So a voter is first demoted, and must still answer as a leaver. The second entry, which removes it, is committed by the remaining voters alone. Most of them then have a longer log than it ever campaigned with.
- **Wrong guess: delete the files once the leader has applied the removal.** A commit index reaches a disk only with the next entry. After a power cut, every log could still name a member that is gone.
  So a leader calls a roster settled only when it has committed a later entry, and only a settled roster stops or deletes anything.
- **Wrong guess: wait for learners too.** The power can fail between the entry that adds one and the file that starts it. A learner is waited for only if a log has its promotion, or the file lists it.

Those three were found on paper. The simulation found a fourth, in 3 of its first 3,000 seeds: with two voters, the leader demoted the other and crashed before its commit index was on disk.
It then asked for a vote that the leaver refused, having the longer log, while the leaver knew that it could not stand. Messages now carry the term of the sender's applied entry,
and a replica with no leader commits up to a matching one.

A replica reads the changes in its log when it opens it, so it no longer waits for its replay before it answers a report.

## Checks

The simulated operator moves, grows and shrinks a group under all the other faults, and changes its mind in mid-move. Its orders arrive late or twice, removed members run on for up to 5 s,
and an old disk comes with an old cluster file. With that fix, seeds 0 to 7,999 pass.

| Safeguard removed | The simulation, in 2,000 seeds |
|---|---|
| Learning a commit from a peer | Objects at seed 73 |
| Waiting for a roster to settle | Objects at seed 70 |
| Waiting for a leaver, waiting for the next voters, or excusing a removed member that an old file lists | **Does not object.** Only the argument and `TestTallyWaitsForTheMembersThatAMoveMayNeed` held these three, until [scripted runs did](bugs/the-simulation-missed-three-safeguards.md) |

## What is left

- A machine that gets a new address, and a founder that dies before its group has ever run, still keep their IDs. So peers still check addresses, and the file's address goes before the log's. Machines need identities of their own to end that.
- Each new member costs the group one new term, as any empty disk does. One that has never had a vote should not need it.
- A move sends the cluster file to every machine twice.
