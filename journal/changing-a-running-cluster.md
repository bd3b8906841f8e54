# Moving replicas and restarting in turn

## The problem

Replacing a machine, moving a replica, draining, adding replicas and upgrading must each be one command that can be
interrupted and repeated, with no master to remember how far it got.

## One mechanism

Every command edits the cluster file and applies it. The command asks each supervisor which file it runs and each
process whether a restart would change anything, and does what is missing. There is no progress record to go stale.
The test kills `drain` five times, each just after one machine has taken a file, and then runs it to the end.

## How a replica moves

| Option | Verdict |
|---|---|
| Add a member with a new ID, then remove the old | Never short of a replica. But IDs stop being 1 to n, every router must learn of each new member, and recovery must reason about more configurations |
| Keep the ID, start empty, and restart everyone with the new address | The first plan. Dropped on paper for the two reasons below |
| **Keep the ID, start empty, and let addresses change live** | Chosen. To the shard it is a replaced disk, which recovery already handles |

With one of three machines dead, restarting each survivor loses the majority twice, for as long as a replica takes to load.
Restarting every router also disconnects every watcher.

The second reason is worse. A machine that was only frozen or cut off comes back with a proven disk, and there are two
voters with one ID. If one peer talks to each, both pairs are majorities. So a replica now says at which address it
listens, peers accept only the address in their file and hang up when that changes, and the new machine is told last,
once every replica that stays has confirmed. A majority of them is not enough: of five, one peer that has not heard,
the old self and a third that votes for that peer are a majority apart from the other two and the new self. That is why
dead replicas of a shard all move in one step.

The price is a shard one replica short while the copy is made. In the tests, with almost no data on a busy machine,
a moved replica voted again after 250 to 430 ms, and no compare-and-swap of eight writers failed.

## Stale files

After a change, `/etc` on each machine still has the old file, and a reboot would undo the move. Hence `generation`: a
machine prefers the file that it was sent. It records a generation only from a push, never from its own file. Otherwise
a new machine, started from the operator's file with all its pending moves, would look like the newest state of the
cluster, and the next run would make every move at once.

## Left undone

The supervisor does not replace its own program. Replicas cannot be removed. Shards move one after another, although
different shards could move together.
