# A split lifted a denial

Found by independent tests of guards and of backups. A `deny` saved in a machine's own file, before a split or during it, was gone afterwards.

**Cause.** An edit overwrote the cluster's rules on that machine, with no generation, and any push overwrote the edit.

**Fix.** A supervisor keeps the two apart, in `host.json` (`rulebook`). It tells others the cluster's rules, and writes those in force to `cluster.yaml`, so routers
still follow one list. `Config.And` makes one list of two, by narrowing the second's rules to each exception of the first. Only `apply` sets an edit aside, after its push.

Having every request pass both lists, always, was rejected: an edit could then never lift a founding rule or add an exception, which the manual
offers. So a file that had the cluster's rules stands in for them, until the cluster's change.

**Test.** `TestASplitLiftsNoDenial`, `TestAnEditLiftsOnlyItsOwnFilesDenials`, and `TestComparisonsAgreeWithWhatRulesDeny` on random rules.
**Cost.** A wiped machine denies what its own file or the cluster does, until the next `apply`. Where two lists are joined, a range that spans exceptions can be denied though each list would allow it.
