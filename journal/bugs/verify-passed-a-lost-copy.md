# `verify` passed an archive that had lost a copy

**Found by** an independent tester.

**How it showed.** Without a shard's oldest `.copy` file, every moment up to the next copy was lost, and `verify` exited 0.

**Cause.** Segments that no copy leads to are normal, before a first copy and during pruning. Nothing told those from a loss. By reading, pruning also deleted a sound copy without a look at the next, and a follower went on building on a copy that had gone.

**Fix.** Each segment names its chain's last finished copy, and pruning first leaves a mark of where it will stop. `verify` lists again when it has read all, so it blames no file that was pruned or added meanwhile. Pruning checks the checksums of the copy that it keeps. The same listing has a new copy taken if the latest moment lacks a file.

Rejected: report a folder of states that has no list. A killed follower leaves the same, and the folder may be lost too.

**Test.** `TestAnArchiveThatLosesACopy`.

**Cost.** Each copy is read back once. `verify` lists twice. Not measured. Segments of earlier builds name no copy, so such a loss among them still shows only as a shorter span.
