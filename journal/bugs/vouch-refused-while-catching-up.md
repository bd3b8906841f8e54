# `vouch` was refused for a true disk, and the shard stayed down

**Found by** an independent test of disks.

**How it showed.** A machine that had lost power was catching up when the leader's machine died. `status` advised `vouch`, which answered `it is rejoining by itself` for ever.

**Cause.** `vouch` was taken only from a silent replica, and nothing makes one silent again when its leader has gone. A replica whose election lost a voter was stuck in the same way.

**Fix.** It is refused only while the replica knows of a leader, or was chosen by `recover`. What a true disk has taken from a leader since its start makes it no less true.

**Test.** `TestAReplicaWhoseLeaderDiedWhileItCaughtUpCanBeVouchedFor`.

**Cost.** None.
