# `apply` succeeded while an old build let a shut-out administrator in

**Fixed. Found by** an independent tester.

**How it showed.** With one machine of three upgraded, `apply` succeeded, and the administrator took a backup.

**Cause.** The command asked only whether each machine had saved the rule. An old build saves it, and ignores it on its admin ports.

**Fix.** `apply` makes the change, and fails while an older supervisor or process answers. Going back to the old build afterwards still gives the role back.

**Test.** `TestAReplicaWithoutASupervisorIsAskedForItsBuildAndCallers`. **Cost.** One more question to each process. Not measured.
