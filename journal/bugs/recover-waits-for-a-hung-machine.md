# `recover` of a striped shard waited for ever for a machine that hung

**Found by** an independent test of the operator's tools.

**How it showed.** One machine of three was paused, and another was back with an empty disk. `recover` mended the plain shards, and never ended
for the striped one. If packets to the machine were dropped instead, it failed each time with "its leader does not stand down".

**Cause.** Each replica of a stripe was told to stand down in turn, with no time limit. A connection that is dropped takes about 130 s to fail,
and a replica stands down for 20 s.

**The same mistake elsewhere.** The other orders of `recover`, and those of `vouch`, `move-leader` and `check`, had no limit either, nor had the
tidying that ends a change. They go to a process that has just answered, so it takes a hang at that moment.

**Fix.** A stripe's replicas are told at once, and waited for 2 s. And any admin call with no deadline now asks its server every 5 s whether it still
answers, and fails after 10 s without an answer. A fixed limit would not do, since a check or a tidying may rightly take minutes.

**When the silent replica wakes.** It is as one that refused the connection. It may think that it leads, but its peers are deaf to it or in another lineage,
so it commits nothing, and it sets its data aside once it hears them. The order may reach it late, which at worst keeps it from following for 20 s.

**Cost.** Each look at a group with a silent replica takes 1 s, so such a recovery took about 30 s. An order that failed in this way may still be carried out,
as after Ctrl-C, and the error says so.

**Tests.** `TestRecoverOfStripesGoesOnWithoutAReplicaThatHangs` and `TestACallWithNoDeadlineLastsOnlyWhileItsServerAnswers`.
