# A flood of the default shard slowed the lease shard's reads

**Found by** an independent test of [the fix for canceled Revokes](a-revoke-is-finished-later.md), which caused it.

**How it showed.** One key of the lease shard was on a lease of the unified port. In a flood of the default shard, gets on the lease port had a median of 114 to 316 ms, and 4 ms without that key.

**Cause.** The holder's question was an ordinary linearizable read of the lender. That waits for every router that writes, for the queue and for the log, though only a Revoke matters to it.

**Fix.** If no Revoke has come for 4 s, and an ordinary read has settled all earlier ones and the log of earlier reigns, the leader only has a majority confirm it. Such a read takes a stamp that bars older Revokes and no other write.
A Revoke that is barred comes again, and passes because reads then recall the routers as usual. In the same flood the median was 7 ms and the p99 170 ms, in one run on a busy machine.

**Considered, not built.** Waiting only for the batch that holds a Revoke, and recalling only its router. That takes a second kind of round, and kube-apiserver sends no Revokes.

**Cost.** For 4 s after a Revoke, and once in each reign, a holder's reads still wait behind the lender's writes, for up to 0.5 s. The first Revoke after a quiet time may be sent twice.

**Tests.** `TestAReadOfRevokesWaitsForNoOtherWrite` and `TestAReadOfRevokesBarsAnOlderOneAndThenWaitsForIt`.

**Since then** [Revokes seal their copies first](a-revoke-is-finished-later.md), and reads no longer ask the lender. This fix has gone with that question, and so have its tests.
