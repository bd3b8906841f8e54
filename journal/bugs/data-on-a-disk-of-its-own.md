# No replica could leave a machine whose `data` is a mount

**Found by** an independent test of changes. The move failed with `invalid cross-device link`, and the machine would not start again.

**Fix.** If the files cannot be renamed into `moved/`, they become `data/ID.moved`. Both places are cleared at the end of a change.
Using `data/` always was dropped, since the manual names `moved/`.

**Test.** `TestAReplicaLeavesADataFolderThatIsADiskOfItsOwn`.
