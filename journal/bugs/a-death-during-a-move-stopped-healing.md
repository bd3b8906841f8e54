# A death during a move stopped healing for good

**Found by** an independent tester. On four machines, a replica was going home when another replica's machine died. The group kept four voters, one of them dead, and healing said that no machine could take the dead one's place.

**Cause.** The group keeps a leaver while a voter that stays is unwell, and healing would not use a machine that has a leaver. Each waited for the other. The simulation showed the same in `move-replica`.

**Fix.** As its last choice, healing takes the leaver's machine. The group then drops the leaver before the dead voter. Four voters with one dead survive no more faults than three with one dead, so that gives nothing up.

**A wrong guess.** To change only healing's choice is not enough, by the planner's code: it drops the dead voter first, can then spare nobody, and stops at "would only trade machines".

**Cost.** The machine copies data that it had a moment before, since a member cannot change its seat. Not measured.

**Test.** `TestAChangeEndsWhicheverMachineFailsInWhicheverStep`: four changes, three lasting faults, every machine and every commit.
