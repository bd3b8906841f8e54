# A recovery of the catalog could lift a denial

**Fixed where any record of the denial can be reached.**

**Found by** a review of the manual.

**How it showed.** One machine was down during the `apply` of a denial. All the others were then lost, and `recover --catalog` went on from that machine's copy, though the operator's file had the denial.

**Cause.** A recovery looked only at machines' copies.

**Fix.** If the caller's file is of a later generation than the recovered one, the recovery adds its denials. A denial that succeeded is on every router's machine and on most machines of each shard, so it is now lost only with all of those and the file.

**Test.** `TestARecoveryOfTheCatalogLiftsNoDenialOfTheCallersFile`.

**Cost.** A request to the catalog may carry `rules`.
