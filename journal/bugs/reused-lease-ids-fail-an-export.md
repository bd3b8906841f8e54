# Lease IDs that were granted again failed export after export

**Found by** an independent test of clients. 200 workers each revoked and granted two chosen IDs, always with one TTL. Six exports of six ended with `has been granted anew`.

**Cause.** A lease could end between the reading of its key and the question about its TTL. The export then granted that ID for 60 s, and took its next grant in the cluster for a change of TTL.

**Fix** (`export_leases.go`). Such keys get a stand-in lease with a random ID, until their deletion or change arrives. Their own ID stays free, and its next key asks for the TTL again. The stand-in is revoked like any ended lease.
The same load then passed four exports of four.

**Rejected,** without being built. Leaving such keys out, as a split does, or revoking the ID and granting it anew: a key that has gone to another lease would lose its turn.

**Since.** An ID that comes back with another TTL [has a fix of its own](a-lease-id-with-another-ttl.md).

**Test.** `TestAnExportTakesLeaseIDsThatEndAsTheyAreCopiedAndComeBack`, which fails on a build of 1b3e25a.
