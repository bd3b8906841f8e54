# Writes that a stripe held passed its budget

**Found by** an independent test of stripes.

**How it showed.** A stripe could not reach its ordering group. Large puts timed out, which freed their router's credit, and all were kept: 599 MiB in a budget of 64.

**Cause.** The budget sees only what has run. The bound on held writes counted them, whatever their size.

**Fix.** Once no entry has run for 250 ms, a stripe that holds over 4 MiB refuses writes. Until then routers' credit bounds them.
A bound on bytes alone was written first, and dropped: it would refuse large puts on a sound shard.

**Test.** `TestAStripeIsCutFromItsOrderingGroup` in `conformance/faults`.

**Cost.** Under a flood, an election in the ordering group now gets some writes a refusal where they would have waited.
