# A stale follower panicked at every start

**Found by** an independent tester.

**How it showed.** A follower ran once from another directory as root, and then from its own. It died with `tocommit(31) is out of range [lastIndex(20)]`, 12 times in 40 s.

**Cause.** Its witness proved it, so it asked for no new term. The leader still counted the entries that the other directory had acknowledged, and its heartbeat committed them. The Raft library panics on that.

**Fix.** The leader's [mileages](../the-group-keeps-each-logs-mileage.md) show the log to be old. Before `finalize` there are none, so such a heartbeat is itself taken as the evidence.
Either way the replica marks its log as lost, opens it again, and rejoins in a new term.

**Test.** `TestAFollowerThatIsBehindItsAcknowledgementsCatchesUp`, at both cluster versions.

**Cost.** One comparison for each message. Not measured.
