# After a split, a key was tied to another client's lease

**Found by** an independent test of splits.

**How it showed.** Clients of a shard's port and of the unified port both chose the lease ID 7. After a split, the second one's put was taken, and its key went with the first one's lease.

**Cause.** A shard that was split off holds copies from several lenders, and the router took any copy for the port's own. The split itself had the same mistake:
it borrowed from the first lender that had the ID.

**Fix.** Both now go by the lender that has that very copy, with its serial, on record. A put with another lender's gets `lease already exists`, as before the split.

That first fix left a race: two ports' first writes could both find no copy, and two lenders' serials are often equal, so both adoptions passed. The copy is now made before the write,
and the grant of a chosen ID skips a random number of serials, up to 2^24. Serials that were wholly random would not do, since a lender compares their order.

**Tests.** `TestASplitKeepsLeasesWithOneIDApart`, over two nested splits, and `TestTwoPortsRaceToUseOneLeaseIDAfterASplit`.

**Cost.** Two more reads for a write that names a lease whose ID is not the default shard's own kind, if its shard was split off another than the default.
