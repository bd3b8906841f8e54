# Two commands ran at once

**Found by** independent tests of splits and of changes.

**How it showed.** After a restart of the first machine's `host`, a second `split` ran beside the first, and put older values over its copy: 10 and 54 keys
were wrong in two runs, and the first exited 0. `replace-machine` of the first machine let a second command in too. `import` and `export` took no lock,
so an export beside a split exited 0 without the new shard's writes.

**Cause.** The lock was one request to the first machine that answered. That machine could change or restart, and the command never looked again.

**Fix.** `adminapi.Lock` asks every supervisor, and asks again when one restarts. A command starts only if none that answers is taken. It goes on only while the machines
that hold its lock run more than half of all replicas. A split's cutover ignores Ctrl-C, but not that. `import`, `export` and `reopen` take the same lock.

| Whose majority? | |
|---|---|
| Machines with replicas | Shards on a, b and each a third machine of its own all work with most machines dead, and could not be repaired |
| **Replicas** | If every shard has a majority, so has the cluster |

Keep-alives are set on both ends, so that in a partition the command gives up (7 s) before the supervisor lets another in (15 s). With Go's defaults both took 150 s.

**Test.** `TestOneCommandAtATime`.

**Cost.** No command that changes the cluster runs without the supervisors of most replicas, and none runs during an import or export. A hung supervisor delays each by 3 s.
An `up` of an earlier build that runs several machines refuses the second request, so it is upgraded by stopping and starting it.
