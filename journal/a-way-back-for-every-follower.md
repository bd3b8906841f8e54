# A way back for every follower

**The problem.** Three rounds of testers each found a follower on a short disk that stayed out, or stopped its shard. Each fix had added a way back for one way in.
This time there were three: [a waiting follower stopped its shard](bugs/a-waiting-follower-stops-its-shard.md), [a follower stayed out on a disk full of its own log](bugs/a-follower-stays-out-behind-its-own-files.md),
and one whose disk could not hold the shard's usual history stayed behind, which an earlier fix had left.

**The rule.** A follower gets back in without an operator if the shard's state fits its disk and a majority is sound. Only three things can stand in the way, and each now has an answer that does not depend on how it came about.

| In the way | Answer |
|---|---|
| The follower itself, by holding entries back | It holds back nothing after its gap while the leader says that it is needed |
| The leader's history | The follower asks for less. The leader compacts on disk, keeps that history in memory, and holds no writer back |
| The follower's own files | It deletes them, once a majority has all of them and the state would fit in their place |

A follower whose log is open and one whose disk is full used to have separate rules for asking. Both now use `snapshotWait`. A snapshot that fails to fit also starts that wait: before, the leader only sent it again.

| Option | Verdict |
|---|---|
| With a gap, hold back only the gap's own entries | A tester tried it. It ended the outage, but in a long flood that follower then filled its disk with what came after the gap |
| Stop taking entries while a snapshot of the keys still fits | Not built. It does nothing for a disk that another program or another shard fills, or for keys that grow, so the last resort is needed anyway. The follower is out of its shard from that moment either way |
| Fetch a backlog only if a snapshot of the keys still fits afterwards | Built, and removed. The small disk filled all the same in both of two runs of the tester's case |
| Drop the files but keep the vote, as a gap from the first entry | Not built. It would avoid the cost below, but needs a new format, and a second way for a holder to give entries up |
| Count the waiting follower as a tight disk | [Failed earlier](bugs/a-follower-fills-its-disk-with-history.md): it held writers back for a minority. So the request now touches only history |
| **Delete the files, as a last resort** | Kept, though [rejected twice](bugs/writes-during-a-gap-fill-the-disk.md) before |

**What deleting costs.** Until it has caught up, the replica counts as one that has lost its data. If another disk is lost in that time, the shard needs `recover`, though the survivor had every write at the moment of deleting.
That was the reason to reject it. But a replica that stays out leaves the shard on two disks with no end, and this leaves it so for one transfer.
To keep that short, the follower first has the leader shorten its history and save a snapshot. In two runs with 18 MB of keys it had that snapshot 1.1 s after deleting. It also costs one election, as any rebuilt replica does.

It checks the majority twice: before it closes its core, and afterwards, when it can acknowledge no more. A peer with a gap does not count, since this replica may be one of the quorum that holds that gap.

It [does not delete for room that another writer would take](bugs/a-replica-deleted-its-files-for-nothing.md), which the first version did.

**A wrong guess.** A follower asked for its snapshot once the state had shrunk to 1.25 times the keys. In the new test that never came, and it waited its whole 30 s.
A state measures unsaved history in periods of 1 MiB, so it said 3.1 MB for a snapshot of 2.1. The limit now has 2 MiB of slack.

**What is not covered.** The seeded simulation drives consensus and the log, but not package `replica`, where these rules live. To it a deleted log is a wiped disk, which it has always played.
Files that were set aside after damage are never deleted, so they can still keep a replica out. A crash in the milliseconds in which the log's files are renamed can leave such files.
