# `apply` as root locked the service out of its cluster file

**Found by** an independent tester.

**How it showed.** A file of `root:keyspace 0640` became `root:root`, and `keyspace host` failed at its next start. `certs --renew` did the same to keys.

**Cause.** A file was replaced with its mode, but not its owner and group.

**Fix.** Both commands now write through one function, which keeps the owner and group as far as the caller may.

**Test.** `TestRootLeavesAServicesFilesToIt`, which needs root.

**Cost.** None.
