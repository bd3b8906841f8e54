# Machines that a restore left behind took the restored cluster over

**Found by** an independent test of this round's fixes. The last release did not have it. After a backup, an `apply`, and a restore on one old machine and two new ones, the other two old machines came back.
The first took their file, the new ones stopped as dropped, and 200 of 200 writes acknowledged since the restore were missing. A restored lone replica did not start again after a reboot.

**Cause.** The fix for a lone replica beside its grown shard let machines offer their file to one that does not name them. A restore keeps the ID and takes the generation back, so the abandoned file looked later.

**Fix.** A restore has a name, kept in `host.json` and sent with each answer and offer. A machine that has one heeds no machine without it. Machines restore alone, so the name is a hash of the backup's file and the replicas' places,
and random if there is one machine with replicas. Others take it from peers of their generation. Also, no offer is taken while a majority of the machine's own file runs that file,
which covers clusters that an earlier build restored, and a restore that is repeated exactly.

Dropped on paper: naming a restore by the clock, which machines do not share, and a jump in generation, which would outdate the operator's file.

**Test.** `TestMachinesLeftBehindByARestoreDoNotTakeItOver`.

**Cost.** A field in `host.json` and in `/cluster`. A machine that is restored alone into a cluster of a later generation no longer catches up by itself: wipe it.

**Left.** A lone replica that an earlier build restored has no name, so it would follow machines left behind if those were upgraded and started.
Generations are still only numbers, so a machine without a name, such as a new directory, tells two files of one generation apart only by their likeness to its own.
