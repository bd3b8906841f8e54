# Checking stripes, packing and seals on five machines

The promises were listed from the requirements and `docs/` alone, and checked by someone who wrote none of that code.
[The earlier checks](independent-check.md) explain the record.

## What the record could not see

- Of a previous value it compared only the revision, and only in one watch. A wrong edit would have passed. Now every watch's is compared byte for byte.
- All values were noise of 544 bytes or more. The mix `varied` has text that shares fields and contains its key, runs of one byte, repeats, noise,
  0 to 7 bytes, sizes around each power of two, and up to 1.4 MiB. A version's create revision, version and lease must be the same wherever it is shown.
- It had no range delete, revocation or narrow watch, no TLS, and nothing to compare a restored cluster with.
- It judged a failed write only if the router had read it promptly. Now any write in doubt must be settled by a read 1 s later, and those that
  overtake a sooner read are listed.
- Everything ran on one address, where nothing seals, sends edits or chooses a feed by load. `machines_linux_test.go` runs five supervisors in network
  namespaces, with TLS, five lease replicas and three stripes of events. A build with coverage showed that seals, edits, the learning and dropping
  of dictionaries, and the choice of feeds all ran.

Up to two machines are harmed at once: shut down and rebooted, power cut, crashed, paused whole or in part, cut off in, out, from one peer or from the
clients, or narrowed to 8 Mbit/s. In each round one comes back empty or with an old sealed disk, and at the end all lose power. Unsynced writes are not lost.

## The promises

| Promise | Result |
|---|---|
| An acknowledged write survives crashes, reboots, and a minority's empty or old disks, sealed or not | Kept |
| Keys are linearizable; a shard's revisions are in one order in real time, over all stripes | Kept |
| A write runs at most once | Kept |
| A refused write is not applied: no leader, or overload (3,900 refusals beside a flood of the same tenant) | Kept |
| A read settles a timeout | Broken (1). Kept within the manual's limit after the fix; **not absolute** |
| Gets, lists, pages, streams and counts show one revision, present or past | Kept |
| A range delete is one revision in all stripes, and returns what it deleted | Kept |
| Watches have no gap, duplicate, disorder or split revision; progress is true; compaction is explicit | Kept. See 4 |
| Values and previous values come back byte for byte | Kept |
| A TTL lease never ends early, ends on time, and its key is gone once Revoke returns | Kept |
| What goes on without a stripe or the ordering group | Broken (2), and fixed. The manual was wrong about watches (3) |
| A backup is one revision with all that was acknowledged before it, also when restored from three stripes into two | Kept |
| The upgrade from 640632b under load loses nothing, and watches resume | Kept |
| A split harms no other key | Kept |
| Replicas hash alike after all this | Kept |
| A leader change fails no write | Kept, but for one starved run (6) |
| Leases' success and p99 beside a flood; failover times; sizes and rates | Not checked: the machine was too busy to time anything |
| Roles, caps, budgets, import and export, moving replicas | Not checked here |

## Findings

1. **A write landed after a read had missed it, on a busy connection.** It happened to 8 of about 12,000 timed-out writes, with timeouts of 100 to 500 ms.
   Once a write neared its earliest deadline, the router went by pings alone, as it must for an idle connection. A write whose ping is fresh now ends by that
   deadline, and gives up at most 0.5 s of its wait for it. What remains is a write whose last ping is older than half its timeout, or than 0.5 s. After the fix
   that was 22 of about 56,000 timeouts, and 39 of 36,000 on a starved lease shard under the race detector. The runs differ too much in load to
   compare those rates; the unit test shows the fix. None landed after a read that came 1 s later.
   To close it, the leader would have to hold reads for a write *before* the router asks whether its client still waits. That costs every idle connection's
   write a round trip to the leader, and every read a wait, and was not built.
2. **A serializable list hung while the whole ordering group was dead.** It named the highest of the stripes' revisions, which the others could not learn. It now names the lowest then.
3. A watch of one key in a live stripe waits too when another stripe's last change is lost with all its replicas, since a router has one feed. The manual had said that only ranges do.
4. During a split's fence, a lease that ends deletes the old copy of a moved key. A watcher can hear that before its compaction error, and find the key in its
   new list until the new shard ends the lease, under 0.2 s later in the run seen. The lease has ended and the watcher is told to list, so this was documented and not changed.
5. **After a crowd of lists had gone, 68 of 96 more were refused** (`ACrowdOfListsMeetsFaults`). Pages that began at a large value were priced as large gets. Fixed, with the test unchanged.
6. With a load average near 500 on 16 cores, `StripedDisksAreRebuilt` failed because writes were refused and timed out. It had passed at about 100, and no answer was wrong.
   Starved routers lost sight of leaders, so leadership moved every few seconds for `routers cannot reach it`, in shards with no fault too. In such runs most lists
   also ran to their deadline, some of 60 s, and few were refused: a page waits for its turn without limit. On one quiet core they did not.

Two alarms were the checker's. A watch from the compacted revision gets no previous value for it, as in etcd. And a watcher of moving keys may miss changes before its
compaction error, so its record is no log; the split test therefore records only keys that stay.

## Runs

All shared 16 cores with other work, at load averages of 50 to 500.

| Run | Answered writes | Result |
|---|--:|---|
| The earlier long suite, whole | | 42 tests passed, one skipped, and finding 5 |
| Ten of its tests again, after the fixes | | Finding 6 |
| `MachinesFail`, seeds 1 and 2 | 108,000 | Finding 1 |
| Seed 3, after its fix | 62,000 | Passed |
| Seed 4, with the race detector and coverage | 7,000 | Passed; no race |
| Seed 5, built to save a snapshot every 3 s, which the ordering group otherwise never does in so short a run | 80,000 | Passed |
| Seed 7, on the last build | 27,000 | Passed; no read was overtaken |
| `MachinesAreOverloaded`, twice | 47,000 | Passed |
| `MachinesAreRestored` and `MachinesAreUpgraded`, twice each | 79,000 | Passed |
| `MachinesAreSplit`, twice with the moving keys recorded and once without | 44,000 | Findings 1 and 4; passed |
