# An export forgot which create_revisions are unsure

**Found by** an independent tester's reading, and then shown with the real programs.

**How it showed.** After a recovery, a compare with [a `create_revision` that a lost key had too](a-create-that-timed-out-passes-for-a-lost-one.md) is refused. `export --snapshot` wrote that key to a file for etcd, which has no such rule.

**Fix.** The export refuses such a key before its fence, and again behind it, and says to delete it and write it again. Kubernetes' objects pass, since kube-apiserver compares only `mod_revision`.
A new `create_revision` would have told a key's true creator that the key is not its own, and the snapshot promises to keep revisions.

**Cost.** A shard that is unsure of any is read twice. If a recovery took every key for unsure, every key that is no object must be written again.

**Test.** `TestRecoverGivesNoCreateRevisionASecondCreator`.
