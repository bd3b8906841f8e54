# A client that was redirected to an export's etcd remembered numbers

**Found by** a reading of [the fix for the order of keys](an-export-loses-the-order-of-keys.md), whose file has the first attempts.

## A waiter got a lock that was held

**How it showed.** A `Lock` and a `Campaign` that stalled between their Txn and their first Get, and were redirected meanwhile, both succeeded beside the holder.

**Cause.** They ask for keys that are older than their own key's revision in the cluster. etcd has none.

**Fix** (`export_waiters.go`). The export keeps the names of the keys of clientv3's mutex, election and read-write lock. If one lock has two, and they are not all readers', it refuses:
before the fence, and again in the freeze, when nobody can join. A lone key's owner is right to go ahead.

Nothing tells a candidate from a service that registers under its lease's ID. A waiter has a watch, but the stalled one has none yet. So the operator can name such a prefix in `--will-restart`.

**Cost.** Stand-bys must be stopped for the cutover, or their prefix named. A lock with one of a longer name counts as waiting, whichever came first.

**Limits.** A lock that names its keys in another way is not noticed. A run that finishes an interrupted cutover only names the waiters, since some shards are closed for good.

**Tests.** `TestAnExportDoesNotCutOverPastAWaiter`, `TestWhichLocksMayHaveAWaiter`. The first fails on a build of 1b3e25a, which cuts over past the waiter and exits 0.

## A swap by version succeeded on a stale read

**How it showed.** A key at version 5 was at version 2 in etcd, so a client that had read version 2, 3, 4 or 5 would find it again, with a later value.

**Cause.** etcd's API raises a version only by one, with a put, and a Txn takes each key once.

**Fix** (`export_versions.go`). Between a key's two turns, its creation and its last change, the export puts it with no value as often as it takes to reach the shard's version. Those puts need no order, so 128 keys share a Txn, and 64 Txns go at once.
A version may end higher, since a round writes a changed key twice. A stale swap fails then too. A rerun takes a key with too low a version for one that is out of order.

Nothing bounds a version, so the export refuses a round of over a million such puts. Keys under `--will-restart` need none. Neither do Kubernetes' objects, which kube-apiserver swaps by revision.

**Cost.** etcd repeats every put that a live key has had, without the value. Each round also reads its keys in etcd.

**Tests.** `TestNoVersionGoesBackInAnExport`, `TestVersionsThatAreOutOfReachAreRefused`. The tests of a move there and back now compare versions too.
The first fails on a build of 1b3e25a, which has no `--will-restart`. With that flag left out, it fails since keys at versions 10, 13 and 5 come out at 3, 4 and 2.

## Four faults of those two fixes

An independent test of exports found them, with no fault injected.

- **A resumed leader hid its waiter,** and the election got two leaders. After `ResumeElection` with a new session, the key has another lease than it is named for. Now any leased key whose name ends in 8 to 16 hex digits counts as one that a candidate may wait for. Taking shorter ones too refused plain numbered keys in `TestAnExportKeepsTheOrderOfRevisions`, so those have [a narrower rule](a-resumed-leader-with-a-short-name.md). Test: `TestWhichLocksMayHaveAWaiter`.
- **170 new keys a second, each put three times, outpaced an export.** Each key's version put cut the batch of turns, and cost two serial commits. Up to 32 such puts are now turns themselves, if the key's last change is within 16 turns of its creation. Test: `TestKeysThatArePutThreeTimesInARowShareTheirWaitsForEtcd`.
- **A calm store of 5,000 keys at version 190 was refused.** The first round's time went on past versions, and was taken for the pace. A first round with more version puts than keys is no longer judged, so a store that is truly outpaced may be refused later.
- **A hot key's refusal named a quiet prefix.** Each key counted once. Now each of the last round's version puts counts too, and if those prevail the refusal offers `--will-restart`. Test of the last two: `TestOnlyPutsForVersionsAfterTheFirstRoundCountAgainstTheirKeys`.

**Checked** by undoing each part of those four fixes in turn. The tests missed five changes: the ordering's call of `asTurns`, its bound of 16 turns, the judging of a first round with few version puts,
an offer of `--will-restart` in every refusal, and counting earlier rounds' puts. `TestKeysThatArePutThreeTimesInARowShareTheirWaitsForEtcd` now runs the ordering itself.
With `TestKeysThatChangeLongAfterTheirCreationGetTheirVersionsSideBySide` and `TestPutsForVersionsThatAreFewOrPastDoNotCount`, each of them fails a test.

## How the matching of names ended

Both of its limits were real. On a build of 5fccd61, an export cut over past the waiter of a lock with names of its own, and a run that finished a cutover did so past clientv3's.
The four patterns are deleted. Every run that cuts over now refuses any leased key that is not an object of Kubernetes, unless `--will-restart` covers it. A run that only copies names them.

**Cost.** A lone holder, or a service's registration, needs the flag too. A lock whose keys have no lease is still not noticed.

**Tests.** `TestAnExportDoesNotCutOverPastAWaiter`, `TestAnExportDoesNotFinishACutoverPastAWaiter`.

## A lock with no lease

**Found by** a review of the known issues. Reproduced: with two keys under `/lock/` and no lease, the export cut over, and the waiter found no older key in etcd.

**Tried, and undone.** We built the narrowest refusal that would catch clientv3's kind of lock with no lease: two keys under one name, with neither lease nor value.
It refused the exports of four tests that have no lock, such as the queue in `TestAnExportEndsThoughEtcdCannotTakeEveryKeyInOrder`. Their way on, `--will-restart`, would also start their versions again. And a lock whose keys have values still passed.

**Open,** as it is for a client that `--will-restart` names and that is not restarted.

1. **No copy is right for that client.** It asks for keys that were created before revision r, which the cluster issued. etcd must end above all the cluster's revisions, and its API moves one revision for each write.
   So either it starts above r, and no key is older, or it takes a write for every revision since the holder's. One restore puts billions between them. Only writing etcd's files would avoid that.
2. **No export can see that client.** Between two calls it has no watch or lease, and it may compare revisions in its own memory. The store is then the same as one with two plain keys.
   Refusing those would refuse every export with keys that are not Kubernetes', which the manual promises to move.
3. **`--will-restart` cannot be checked,** since the operator keeps that promise after the command has ended. Nor can the command keep clients off etcd, which runs before it does.

**Test.** `TestAnExportDoesNotCutOverPastAWaiterWithNoLease` shows it.

**An independent review.** This is a proof only for an export through etcd's API. Point 1 names the fix, and the manual already has the operator make the new etcd with `etcdutl snapshot restore`: the export could write that snapshot, with each key's true revisions and version.
That would mend both the lock with no lease and the unchecked `--will-restart`. It is not built, since it needs a writer of etcd's format, and the freeze would last until the new etcd has started.

## Four more attempts

Each was tried against a real cluster and etcd 3.7.4. None is in the product, and the bug is open.

| Idea | Trial | Result |
|---|---|---|
| Make old waiters fail, by leaving their keys and leases out | A `Lock` and a `Campaign` stalled before their first Get. After the export their leases were revoked in etcd, and they went on there | The `Lock` failed with `session is expired`. The `Campaign` still won beside the leader, since it never reads its own key again. It also loses keys |
| Refuse while a waiter is connected | A `Lock` and a `Campaign` waited on their watches through a cutover | Both already fail, with `compacted`. So the waiters that can be seen are the harmless ones. One that stalls or polls has no watch, and need have no connection |
| Raise etcd's revision to each key's true one | 256 writers of empty puts, on three busy cores | 16,000 revisions a second, or 17 hours for a billion. And etcd has one counter: once it is past the busiest shard's, a key that a quieter shard creates cannot get its own |
| Write the keys into a snapshot | Two keys were put in the `key` bucket of an empty snapshot with bbolt, at their true revisions, and restored with `--skip-hash-check` and a bump | **It works:** the waiter finds the holder |

The snapshot cannot mend `export --to`, whose etcd runs before the last key is created. It would be another procedure, in which the freeze lasts until the operator has restored and started every member.
The wrong answer goes only if `--to` then refuses all keys but Kubernetes', which breaks the exports that the released manual describes. So it is a change for a release that may do that.

## Closed

That change is made: see [other keys go back through a snapshot](../back-to-etcd-by-snapshot.md). The ordering, the versions and `--will-restart` are deleted.
