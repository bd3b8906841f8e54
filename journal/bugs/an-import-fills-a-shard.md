# An import cut over to a shard that was full

**Found by** an independent test of the operator's tools. 8,000 Secrets of 4 KB went into a budget of 32 MiB. The import exited 0, and the first new Secret was refused.

**Cause.** The copy stopped only past the whole budget, and puts are refused from its reserve on.

**Fix.** Before it fences, the import asks the replicas what each shard and stripe uses, and refuses one that has reached its reserve.

**Test.** `TestAnImportNeedsRoomBeyondItsKeys`.
