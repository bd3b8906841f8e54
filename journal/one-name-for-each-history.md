# Each history has a name of its own, and only a majority overrules

**Problem.** A history was named by its epoch, and a restore took its epoch from the time of the backup. One backup restored twice gave two
histories one name: a replica of the first joined the second, and a linearizable list returned abandoned data in 5 runs of 10. And any replica that
heard of a higher epoch set its data aside, so one replica left from restoring a newer backup emptied a serving majority. Founding twice with one
cluster file had the first fault too, at epoch 0.

**Options.**

| Option | Verdict |
|---|---|
| Take the epoch from the clock at the restore | Machines restore at different moments, and a wrong clock still empties a majority |
| The operator passes an ID to every machine | One more step in a disaster, and repeating the command repeats the ID |
| The first leader draws an ID, and the founders adopt it | A founder cannot tell that leader from one of an earlier restore of the same backup |
| Hash the founders' start nonces | A restart during founding changes the ID under the others, and five replicas can end in three camps |
| **Each founder stores a random token, and the ID is the sum of the tokens** | Chosen. It needs no new round: founders already wait for each other's reports |

A forced recovery has one author, which draws the ID alone.

**Order.** No loss of data depends on order now. A replica gives up its log when an operator tells it to, or when a majority answers *a question asked since it last
had a leader* by saying that they have a leader in one other history. Such a majority cannot exist beside a serving one. The epoch is left with two jobs. It sets the first
revision. And rebooted replicas that meet a stranger with a higher epoch wait for the operator, which keeps two machines that came back on old directories from undoing a
restore. It is above every epoch that the founders or `recover` could see, and the clock only raises it further, for histories that nobody remembers.

**`recover` gives orders again.** The chosen replica used to overrule the others by being heard, which is exactly what a lone replica must not do. The command now forces
one and tells the others to yield. A replica that has a leader refuses. If the command dies between the two steps, the replicas hold two histories, and the repeat asks for `--from`.

**Siblings.** Routers and `status` both believed the highest epoch, so one old replica hid a healthy majority: both now follow the majority. A backup took an index from the
leader and the state from any follower past that index, in whatever history: the request now names the history. So does a follower's vouching for a read.
Empty founders never overrule data, since `--init` on two replaced disks is a likely slip.

**What is left.** With no old replica in reach and a clock that is behind, a restore can issue revisions that an abandoned history also issued. Nothing can know better, and routers that outlive such a restore must be restarted, or their watches wait for the old revisions.
A router that has just started, and so far hears only an old replica, can serve it a serializable read until a second replica answers.

**A test that passed by its seeds.** The new round of reports moved every random draw, and `TestTheLongestLogDoesNotWaitForItsTurn` failed. It waited for a client's write that might not come
before the leader resigned, and its 300 ms left no room for disks drawn at 20 ms a sync: with a write made on purpose it failed on 12 of 150 seeds before this change, and 15 after. It now makes that write, and has prompt disks.
