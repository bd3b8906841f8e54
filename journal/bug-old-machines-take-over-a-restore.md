# Machines that a restore left behind took the restored cluster over

**Found by** an independent test of this round's fixes. The last release did not have it. After a backup, an `apply`, and a restore on one old machine and two new ones, the other two old machines came back.
The first took their file, the new ones stopped as dropped, and 200 of 200 writes acknowledged since the restore were missing. A restored lone replica did not start again after a reboot.

**Cause.** The fix for a lone replica beside its grown shard let machines offer their file to one that does not name them. A restore keeps the ID and takes the generation back, so the abandoned file looked later.

**Fix.** A restore has a name, kept in `host.json` and sent with each answer and offer. A machine that has one heeds no machine without it. Machines restore alone, so the name is a hash of the backup's file and the replicas' places,
and random if there is one machine with replicas. Others take it from peers of their generation.

That was not enough, as a second independent test showed. A restore by an earlier release has no name, and two restores to the same places can share one. For those, an offer was refused only while a majority of the machine's own file answered,
so a machine that was without its peers for 10 s took it, and again 200 of 200 writes were lost. That guard is gone. Now an offer is taken only by a file's sole machine with replicas,
and only if this release founded its directory with `--init` or the offer has its restore's name. One of several machines with replicas hears of a file only from the others, unless it was founded so.

The names also kept a router's machine from ever learning a file, if it missed a second restore or a quick move left the new machines nameless, and it took denied writes.
A machine without replicas now heeds its file's machines with replicas whatever their name. Using names only for offers was dropped on paper: old machines that the file still names would be followed.

Dropped on paper: naming a restore by the clock, which machines do not share, and a jump in generation, which would outdate the operator's file.

**Tests.** `TestMachinesLeftBehindByARestoreDoNotTakeItOver`, `TestAMachineWithoutReplicasLearnsAcrossARestoreThatItMissed`.

**Cost.** Two fields in `host.json` and one in `/cluster`. A machine with replicas that this release did not found, and whose peers have all left while it was away, does not learn that by itself.
An old copy of a lone replica that an earlier release founded takes no offer, so it serves alone as it did in that release. A machine that is restored alone into a cluster of a later generation no longer catches up by itself: wipe it.

**Left**, by reading and with no test. A sole machine with replicas that an earlier release restored follows machines left behind if its own file still names them, as that release did at its next start.
Machines left behind can also be followed if the restored file gives them replicas and the restore has no name of its own. A quick move can still lose a name, and a machine that keeps both it and a replica then ignores the nameless.
Generations are still only numbers, so a machine without a name, such as a new directory, tells two files of one generation apart only by their likeness to its own.
