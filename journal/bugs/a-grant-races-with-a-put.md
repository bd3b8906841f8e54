# A key got another client's lease with the same chosen ID

**Found by** an independent test of clients' records.

**How it showed.** A unified put first named a chosen lease ID in the pods' shard, while another client granted that ID on the pods' port. Both succeeded in 16 and 15 of 200 rounds,
and each such key went with the other client's lease. In the other order the put was refused, and TimeToLive of its lease listed the other lease's keys.

**Cause.** The router read that the shard had no such lease, and then sent the put, which took any lease with the ID. [The exact check](../caveats-that-admitted-harm.md) had been passed over because it changes the log's commands.
The lender records a copy before it is made, and TimeToLive trusted that record even if the copy never was.

**Fix.** A Put or Txn that names such an ID carries a `Loan` for it, in a protobuf field of its own, and the log decides. A lease of the shard's own gives `lease already exists`.
With several lenders the loan names the copy that the router checked, since that can end and another lender's take its place. Any other copy gets the write refused, to be repeated.
Stripes know no serials, so they compare the copy's date with the revision of the check. Entries without the field run as before.

TimeToLive, and the checks of a Revoke and a keep-alive against access rules, pass over the keys of a lease that is the holder's own or on another lender's record.

**Not chosen.** Always making the copy first. It can end before the put, and it is not made for a lease that does not exist.

**Cost.** Such a write is copied once in the router, and is about 12 bytes longer in the log. With several lenders, the first one takes two more reads, and TimeToLive one more for each holder. The default shard's random IDs pay nothing.

**Tests.** `TestAWriteRacesWithAGrantOfItsLeasesIDInItsShard`, `TestTwoPortsRaceToUseOneLeaseIDAfterASplit` and `TestAWriteTakesOnlyTheLeaseOfItsLoan`.
