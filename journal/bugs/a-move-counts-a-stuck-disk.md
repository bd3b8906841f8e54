# A move counted a replica whose disk was stuck

**Found by** an independent test of changes. `move-replica` took one of the two sound replicas, and the shard stopped.

**Cause.** Moves and restarts asked only for the role.

**Fix.** Both need a majority of voters that keep up, without the replica that they take. A voter does not keep up if the leader finds it sick, or if it is not applying while another is,
since a new leader has yet to judge. A sick replica can itself move.

**Test.** The rows with `sick` in `TestChooseMoves` and `TestCheckSpare`.

**Cost.** A move or restart waits up to 10 s for a slow replica, and is then refused.
