# Caveats that admitted harm

**Problem.** A documented limit is no fix. We reread every limit and warning in the README and `docs/` (but for overload and slow disks, which have entries of their own), and asked of each
whether someone with default settings could get a wrong answer, lose data or lose nodes by it. Each test below fails on bf0414c.

## Fixed

| The manual said | What could happen | Now | Test |
|---|---|---|---|
| A replica that differs "could give wrong answers, or become the leader" | It did so until somebody read the alert | It rebuilds, if a majority outvotes it and all were hashed | `AReplicaThatDiffersIsRebuiltUnderLoad` |
| To move a replica, "use `apply`" | `host` took the edit too. While peers' files differ, the old self and the new one each make a majority with one peer | The machine runs as it last did | `AMachineDoesNotMoveAReplicaByItsOwnFile` |
| "Do not use one ID on both kinds of port" | A key was attached to the shard's own lease, and ended with that | The write is refused | `OneIDOnTwoPorts…` |
| "An override that you leave out is neither copied nor fenced" | A cutover with no pods, and exit status 0 | Refused for the four usual resources, unless `--empty` | `AForgottenOverrideStopsTheImport` |
| "The command is killed during the freeze" | A dropped ssh session was such a kill, by SIGHUP or SIGPIPE, and left no store taking renewals | It counts as one Ctrl-C, also in `split` and `restart` | `ALostTerminalLeavesAStoreInService` |
| A drain "cannot see… a router whose supervisor is down" | It took the last endpoint away | Refused while that router answers | `ClientsKeepTheirLastEndpoint` |
| `split` "cannot tell that of a custom resource" | The apiserver's watch of it was refused for good | A group has a dot, so the depth of a resource is known | `kubeflags.TestFor` |

**The differing replica.** Letting every replica check on its own timer needs no message, but triples either the hashing or the time to mend. So the leader asks the odd one to run a check,
and a replica gives up its data only on its own evidence. It waits until all were hashed, since with another one down its log may be the second copy of a write.
A leader that rebuilds itself would have taken the alert with it, so the last check now outlives the log.

`TestRecoverOfStripes…` then failed once, for an older reason: a stripe's follower took its new epoch between the leader's choice of a revision and the hash, and `check` called that a fault.
It now spoils that try alone, as any other compaction does.

**The hand-moved replica.** Refusing to start was the first plan. But an interrupted `apply` leaves exactly such a file, and a power cut would then keep every machine down.
Our first test passed no fix and failed all the same: on loopback the plan gave the replica its old address again, which is the one safe case.

**Lease IDs.** A flag on the write, checked in the state, is exact and free, but changes the log's commands. Remembering checked IDs in each router is wrong for a moment after
a revoke and a new grant. So the default shard's own IDs carry 16 fixed bits, which no other shard may grant, and only the other IDs pay a read. 48 random bits remain:
with a million live leases, one grant in 280 million gets `lease already exists`.

**The lost terminal.** Ignoring SIGHUP would be worse than dying of it: the import would go on to fence etcd with nobody there to move the apiservers. For the same reason it
does not fence if it cannot print that it is about to.

## Not fixed

| Limit | Why |
|---|---|
| `kill -9`, or a lost machine, in the half second of a freeze leaves the source fenced | etcd's alarm has no timer, and a fence that lifted itself could leave two stores taking writes |
| After an import, etcd still confirms keep-alives and serves a missed apiserver | Nothing short of stopping it prevents that. Step 6 fails until it has no watchers |
| A forgotten override of a rarer resource | An empty resource is usual, and the apiservers' flags are not in etcd |
| A key that expires during a split's cutover is reported deleted, and then listed for up to 0.5 s | Holding expiry in the old shard would hold it for good if the command died. Switching routers before the last copy would make every call fail while one router had not heard |
| A watch from a merged range's revision | Shards share no order. The lowest revision is safe for a watch and stale for a read, and 0 would make pagers mix revisions silently |
| A list from an apiserver's cache does not settle a timed-out write on a striped shard | Only Events are striped by default, and they have no cache |
| A dictionary keeps parts of deleted values | It is no wrong answer, no client can read it, and Secrets are left out |
| Giving a machine's name and a new address to another box, while the old one can return and a peer still has the old file | It cannot be told from renumbering that machine, which must work with the cluster down |
