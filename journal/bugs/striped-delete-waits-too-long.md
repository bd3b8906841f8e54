# A range delete on stripes could wait for more than 7 s

**Found by** an independent test of stripes.

**How it showed.** The manual says that a write is answered by its deadline, or in 7 s. A range delete with a later deadline, or none, could take longer.

**Cause.** It has up to three steps: measuring, the ordering group's commit, and reading what it deleted. Only the commit had that limit, and each retry had it anew.

**Fix.** All steps share one deadline, at most 7 s away.

**Test.** `TestARangeDeleteWaitsNoLongerThanOtherWrites`.

**Cost.** A delete whose count or `prev_kv` takes longer to read now times out, though its keys are deleted.
