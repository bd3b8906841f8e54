# A lease ID that came back with another TTL failed an export

**Found by** an independent test of clients, as what [the stand-in lease](reused-lease-ids-fail-an-export.md) left open.

**How it showed.** A client revoked a chosen ID during an export, and granted it with another TTL. The command ended with `has been granted anew`, and the source stayed in use.

**Cause.** etcd cannot change a lease's TTL. Its revoke deletes the keys, and one that has gone to another lease would lose its turn. So the export gave up.

**Fix** (`export_regrant.go`). The keys go to the stand-in lease, the ID is revoked and granted with its new TTL, and they go back. That keeps their creations, and changes them out of turn.
But the old lease's keys have all changed since in the shard, and the new one's are of this round. So it is done before each round's ordering, which then puts them right.
The check before the cutover does the same for leases that have only Kubernetes' objects, or no key.

That reasoning fails if two shards had a lease with one ID, and one was revoked in mid-run. So each key is read in its shard first. If its last change has had its turn, the command fails as before, and a rerun passes.

**Cost.** A round that has a leased key to order also lists the shards' leases. Each change of TTL costs a revoke, a grant, and a read and two puts for each key.
With 60 workers that each granted two IDs over and over with random TTLs, five exports of five kept every key's order and every TTL, with freezes of 0.5 to 0.8 s.

**Rejected,** without being built. Repeating the run by itself: a client that keeps changing its TTL would fail each one.

**Tests.** `TestAnExportTakesALeaseIDThatComesBackWithAnotherTTL`, whose three cases fail without the fix. `TestAnExportChangesNoTTLAtTheCostOfAKeysTurn` fails without the reading of the keys.
