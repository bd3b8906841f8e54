# Under a flood, a watch did not outlast its router's restart

**Found by** `TestMachinesAreOverloaded`, which failed in 4 of 7 runs, and in 1 of 6 when this was looked into.

**How it showed.** A watch of the whole striped shard was told of a compaction that no client had asked for.

**Cause.** The first guess was the watch that never passes a slow fetch. The record showed otherwise: the watch was current when its router's machine was shut down, and
was refused when it came back 4 s later. The flood rewrote 55 MB/s, and a bulk shard kept only its history's share, 75 MiB a stripe, which was about 3 s. Its budget of 1.2 GiB a stripe was unused.

**Fix.** A bulk shard's history takes what the keys leave of the budget, for its last 21 to 24 s. With no such bound, as on a normal shard, a flood
would soon have more history than a lean snapshot can leave out. A shard whose keys fill its budget still keeps only its share.

**Test.** `TestAFloodsHistoryOutlastsARoutersRestart` in `internal/replica`, and the fault test, unchanged, which then passed 11 of 11 runs.

**Cost.** Under a flood of rewrites a replica uses more of the memory that was set aside for it, and frees its log later.
