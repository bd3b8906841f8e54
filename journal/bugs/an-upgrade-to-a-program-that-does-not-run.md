# `restart --together` stopped every shard for a program that did not run

**Found by** an independent test of upgrades.

**How it showed.** The new program was cut short, or not executable, on two machines of three. All 21 processes were stopped and every
shard was down, though the manual says that nothing is stopped then.

**Cause.** The processes of the first release cannot run the installed program to check it, so the command assumed that each
machine had a copy of itself. Its one trial covered one machine.

**Fix.** On each machine whose processes cannot check, the command first restarts one: a follower that its shard can spare if there is one,
or else the least important. Those that were tried already count as absent, since they are cut off by their protocol.

A process that the renewals need is not tried. With three machines that run nothing but lease replicas, a second trial would itself end the majority.
The old supervisor has no other way to run a file, so for that layout, and only from the first release, two bad copies still stop the shard.

**Cost.** One more restart in turn for each machine, only when coming from the first release.

**Test.** `TestUpgradeFindsABadProgramBeforeItStopsTheLeases/a_release_that_cannot_check_it`, on the real first release.
