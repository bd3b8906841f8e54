# A follower whose disk was full exited before it pruned

**Found by** an independent tester.

**How it showed.** With a shorter `--keep`, every start exited 1 with "no space left", though nearly all files were older than that. Another tester saw that a plain backup which filled its disk could not be repeated.

**Cause.** The follower had to save a setting before it began to prune. The plain backup took a full disk for a shard that is down, and wrote its manifest.

**Fix.** The follower goes on with the setting that the archive has, and prunes whatever fails. In a bucket that refuses its mark, it prunes once before it exits. A plain backup stays unfinished if its disk fills.

**Test.** `TestAFollowerPrunesStorageThatIsFull`, `TestABackupThatFillsItsDiskCanBeRepeated`.

**Cost.** None in service.
