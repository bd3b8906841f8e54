# `verify` counted pauses as restorable, and a dead machine caused one

**Found by** an earlier test of followers, and listed as a known issue.

**How it showed.** After a pause of over 10 s, `--time` refused times inside a span. A backup stalled for about 9 s when a machine of its shard died.

**Cause.** Spans followed the chain and not the clock. The follower asked replicas in turn who led, for 2 s and then 7 s each, so it waited for the dead one while another had been elected.

**Fix.** A span ends where `--time` would refuse, and the hole is printed. The follower asks the other replicas every quarter of a second while one is silent. The stripes of a shard share what they learn of silent machines.

**Test.** `TestEveryTimeInASpanOfAnArchiveCanBeRestored`, `TestASilentLeaderDoesNotHideItsSuccessor`.

**Cost.** Not measured.
