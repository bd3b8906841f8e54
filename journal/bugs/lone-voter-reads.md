# A leader that was left alone never finished its round of reads

**Found by** seed 268 of `TestSeeds`, once [marks](../gets-by-key.md) had changed the dice. It never finished a change of members.

**Cause.** A group had shrunk to one replica while a round of reads was asking its quorum. Raft counts answers only when one arrives, and no peer was left.
So that round never ended, and every later one waited behind it: all reads that nobody vouches for, and every change of members, until the leader restarted. No answer was wrong.

**Fix.** The leader asks again when the members change. It numbers its questions, so that a late answer to an earlier one cannot confirm a newer round.
`TestAReadOutlastsTheLastPeer` fails without it.
