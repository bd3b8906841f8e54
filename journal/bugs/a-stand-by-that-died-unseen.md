# The process that stands by an import could die unseen

**Found by** an independent test of moves. An import with `--config <(...)` was killed in its freeze, and etcd stayed fenced.

**Cause.** [That process](a-kill-in-the-freeze.md) read the cluster file again, found the pipe empty and ended. The import never looked.

**Fix.** It reads none of the cluster's files, and writes a byte when it is ready. Without that byte the import does not fence.

**Cost.** It still reads etcd's certificates and key again, so a cutover that has them in pipes is called off, with an error that says so.

**Tests.** `TestAStandByThatDoesNotGetReadyIsAnError`, `TestAnImportTakesItsClusterFileFromAPipe`.
