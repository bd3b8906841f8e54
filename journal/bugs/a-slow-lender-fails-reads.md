# A slow default shard failed a striped shard's reads

**Found by** an independent test of [the fix for canceled Revokes](a-revoke-is-finished-later.md), which caused it.

**How it showed.** A striped shard held one copy of a lease, and the default shard answered in 650 to 900 ms. 81 to 105 of 150 reads failed, with a median of 5 to 7.5 s.

**Cause.** A read that came during a round waited for that one and the next, so for up to 2 s. No round took the 1 s after which the lender was left out. A stripe gives up on its ordering group after 1 s, and its retry queued again.

**Fix.** Rounds overlap after 25 ms, so a read waits for one. A round ends after 0.5 s. A lender that has not answered by then is left out until it answers one in time, which the holder keeps trying by itself.
At 650 ms none of 150 reads failed, with a median of 3.6 ms and 537 ms for the slowest.

| Option | Verdict |
|---|---|
| Keep 1 s, and let a stripe wait longer | A striped list asks several times, so it would take seconds for as long as the lender is slow. Not built |
| Take the lender back at any answer, as before | Each late answer would cost the next reads the whole wait. Not built |

**Cost.** Reads stop settling Revokes when the lender takes 0.5 s, where it was 1 s.

**Test.** `TestASlowHomeFailsNoReadOfStripes`.

**Since then** [Revokes seal their copies first](a-revoke-is-finished-later.md), and reads no longer ask the lender. This fix has gone with that question.
