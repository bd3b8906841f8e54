# Gets were neither queued fairly nor shed

**Found by** an independent test of floods. One tenant's 400 gets a second of a 1 MB value made 62% of another's gets fail, and 76% of health reads. None was refused.

**Cause.** Only a critical shard priced large values and gave gets turns. Elsewhere up to 32,768 went onto four connections in order of arrival.

**Fix.** On every shard a get of over 64 KiB is sent again as a list's page, on the connections and in the turns of those. Other gets take fair turns, 1,024 at a time.

**Rejected.** Treating large gets as scans, as a critical shard does: two at a time, behind any sorted list, is too few for kube-apiserver's large objects.

**Test.** `TestALargeGetIsPricedOnAnyShard`.

**Cost.** A get of over 64 KiB takes a second round trip.
