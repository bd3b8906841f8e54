# A write that was refused as too large was applied

**Found by** an independent check of clients' records.

**How it showed.** A range delete with 12 MB of `prev_kv` on the lease shard answered `the response would be too large`, and all 20,000 keys were gone.
It took a pause of the leader that ended just after the election.

**Cause.** A critical shard's leader refuses such a write before the log, with a code that the state also uses. The router had sent the write again to the new leader,
which skips that check for a write in doubt, and applied it. Then the old leader woke and refused the first attempt. The router went by the code, and took that for the log's outcome.

**Fix.** An answer says whether a replica's checks made it (`WriteAnswer.BeforeLog`). For a write in doubt such an answer is never an outcome, whatever its code.

Two smaller fixes were set aside. A code of its own for this refusal leaves the trap for the next check that borrows one of the state's codes.
Taking only OK from an abandoned attempt fails if the router follows the old leader again, which a late beacon can cause: the old answer then looks current.

**Elsewhere.** Every other code that means "not applied" was followed to its source. `Malformed` before the log had the same form, and is covered.
An alarm's change, which takes several writes, could be refused after some of them: see [untied-writes.md](untied-writes.md).

**Test.** `TestADeposedLeadersRefusalIsNoOutcome` in `internal/wire/session`.

**Cost.** One byte in each answer, and so a new protocol.
