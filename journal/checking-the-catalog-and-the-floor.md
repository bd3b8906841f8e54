# Checking the catalog, the floor and healing

**Problem.** Batched gets, the floor, the catalog, healing and the gateway's loops had been tested only by their authors. The project's tests of whole machines
keep unsynced writes through a power cut. Its checker compares a write in doubt only with reads of the same key, though any read must settle it.

## The method

Each machine ran `keyspace host` with TLS in a network namespace, on an ext4 disk in a file in memory. A power cut kept only what had reached that file.
An old disk was an earlier copy of it. Everything shared three cores of a busy machine, so the times here are no benchmark. The kernel could not delay packets.

A recorder that shares no code with the project used stock clientv3. It sent gets and then swaps on uneven keys, gave up 15 to 80% of its writes early, and read again through any router.
Two watches gave the log. It checked every reply against that log and against real time, every refusal, and every write in doubt against all later reads.
`faultcheck` ran beside it in most runs of random faults, for TTL leases, range deletes and narrow watches.

Two planted faults were caught in their first runs. With no sync of the log, one power cut took the revision from 399 to 1.
With reads that did not wait for their entry, 102 writes in 12 s landed after a read. Only 44 of those had been missed by a read of their own key.

## What was found

| Find | Evidence | Outcome |
|---|---|---|
| A canceled Revoke deleted a striped key after a get had found it, if its router did not serve that shard | One failure of an existing test on crowded cores. A denser probe gave 59 of 485 keys, and 0 of 283 before the floor | Fixed in 02de380d: 0 of 229 |
| An empty machine joined machines that a restore had left behind. Restored routers that then restarted read the old history from its replica, and acknowledged a write that was later gone | One run each on 9e6e6a22 and 5c2e8a49. The other restored machines were out of its reach as it started, and it was made leader by hand | Keeping such a machine's replicas back, as its routers are, ended it in three runs (80df4659). A new disk that knows no living peer then waits for `apply` |
| Routers on a machine with a full disk never learnt of new members. After two healed deaths every renewal failed, while `status` said healthy | 4,017 writes failed in 16.7 s, until the disk had room | Fixed in 55b93c34: none of 18,464 |
| Such a machine first counts as silent at the revision that another's death causes, so healing pauses for one death | One run of two | Open |
| Starved stripes stored nothing for 5 to 12.5 s, and timed out 85 to 127 writes | Four runs beside eight spinning processes. Three runs before the floor gave 1.4 to 3.9 s, and 0 to 6 | 76ac3724 left 3.1 and 5.2 s. On 514e082c, one run gave 2.1 s and 11 timeouts |
| With three of five voters silent, `backup` takes 23 s, `recover --catalog` 20 s, and `cap` 12 s to refuse | Two runs. `backup` took 35 s before c29d3159 | Now 10, 12 and 6 s, in one run. A command waits for no election without most voters, and less for a machine that has hung |
| `restart --together` paused leases for 3.3 s, though they had a leader after 0.45 s | Three runs. The old routers drain first | A later run on 259f9fca took 3.6 s |

## What held

| Subject | Trial |
|---|---|
| Batched gets, and gets in a flood | Floods of 8,000 and 12,000 callers under pauses, kills and cut links: 1.2 million calls on one group, and 447,000 on three stripes |
| The floor | Over 300 short faults of routers, leaders, followers and links, with busy and sparse loads, and power cuts of every machine. The last run was on 3dca025c |
| The catalog | Random moves, drains, applies and restarts, in each of which its leader failed, and often came back with an old or empty disk. All copies of 124 revisions agreed. A cluster also came back from 18 power cuts of every machine |
| No quorum in the catalog | No renewal failed. A denial and a cap held on routers with an old and an empty disk, and after a recovery from which three voters returned with old disks |
| The upgrade from 5fccd61 | Four runs under load, with a stale machine, a power cut or an old disk among the steps |
| Commands with TLS | `split`, `--join`, `replace-machine`, `backup --follow`, `extract`, `recover`, a restore and the lesser ones. `import` and `export` were not tried with it |
| Three of eight machines die | With `heal_after: 6s`, every group was whole 9.4 to 11.3 s after each death. The lease p99 was 70 ms. Six of 20,000 renewals lost their connection, in a run that also killed a lease router. The three returned with old disks in a partition with the routers, and the record stayed clean. A repeat on 2d43666b took 11.8 to 14.6 s, with a p99 of 58 ms and 23 of 23,000 lost in that way. The shards were too small to time a copy |
| Healing's brakes | A zone that was cut off caused no move, and seven flaps moved each replica once. That run's record was lost to a fault in its script. A repeat with four flaps, holds, frozen and full disks, and deaths during a move had clean records |
| A change of stripes | Five changes among one, two and three stripes under faults, before it landed: 87,000 calls. Three more on 514e082c also had TTL leases and range deletes. No change was called off |
| The gateway | Six kinds of client sent 43 odd requests, and got the apiserver's answers, except that a direct answer is not indented for curl. In two runs, 13,000 slow or canceled watches had no gap while an apiserver froze and died. `exec` and draining were not tried |
| Earlier releases | Directories and backups of 640632b, 29af93a, 1b3e25a and 5fccd61 opened whole, each with leases that had keys in four shards |
| A real apiserver and node controller | In one run with 2,000 events/s, a router froze, the lease leader's machine vanished, a stripe was lost, and a follower was needed after 40 s away. All 300 nodes stayed ready. The frozen router failed 17 of 3,014 renewals, and the slowest took 1.1 s |

## Tests that changed

Two became looser. `EachOperationOutlivesTheCatalogsLeader` lets a restart be called off. `AWipedMachineDoesNotServeForThoseThatARestoreLeftBehind` had stopped looking
at the machine's replica, and trying to exploit that led to the second find. The changes to the absent follower's test, `AnUpgradeNeedsNoEditThatBringsADenialBack`,
`restoreAfterDCameAndWent`, the canceled Revoke's test and the gateway's comparison are as strict. The wiped machine's test looks at the replica again, and `AWipedMachineWhoseFileNamesNoLivingPeer` now allows the `apply` that this costs.
The simulation's recovery from the best disk is sound, but says nothing of a survivor that missed the floor. The catalog's other changed tests were not all read.

## One record that was not clean

On 2d43666b, both whole watches of `faultcheck` missed its final write, 60 s after a power cut of every machine. They had every earlier write.
Its load had ended before the cut, and its clients send no keep-alives. So their idle connections probably never learnt that the routers had gone, but that was not proved.
The other recorder's watches on the same routers were whole. A run whose load lasted past the cut was clean.

## Wrong guesses

- Twice a machine did not start after a power cut, and the second time its file was seen to be damaged. Both had been given an old disk, which the rig copied over a file that could still be mounted.
  The product syncs that file, so the rig is the likely cause. It did not recur in the few runs after the rig was mended.
- Copies of one revision of the catalog seemed to differ. One had an empty object where the others had none.
- I took the second find for a regression of the catalog, until the earlier build showed it too.

## A second reading of the changed tests

This covers the changes since 5c2e8a49 to the tests of generations, epochs, rights, voters, members, missed and upgraded rules, removals, wrong files, the command's hold and the five machines. It was a reading alone, and not by their author.

Most lost lines tested the passing of files, which has gone. Three expected failures became plain assertions. No remaining test accepts a lost write or a wrong answer. These now ask for less:

- A renumbered cluster, a renamed machine and a restored name need an `apply` before they pass. A shard that loses two disks in a move needs `recover --catalog` first.
- An upgraded machine learns what it missed only once the other supervisors are upgraded too.
- A denial in one machine's own file is no longer in force, by design. A lifted denial is awaited, where it was expected as soon as `apply` ended.
- `status` is no longer asked to name `keyspace apply` for a name that another box took, or to say that a file is ahead.
- The test that `replace-machine` shuts out no shared certificate was deleted, since a machine may no longer use another's. Machines may still share one of a third name, and I did not find out whether that case has a test.

Those last three were then settled:

| Check | Outcome |
|---|---|
| `status` names `keyspace apply`, and says that a file is ahead | The system had lost this. `status` says it again whenever its file has a process on another machine or address than the catalog, unless healing made that move. Both tests ask for it |
| A certificate that machines share | `TestAReplaceShutsOutNoCertificateThatMachinesShare` covers one of a third name. The system passed |
| A lifted denial | It is expected again as soon as `apply` ends. The system passed, since `apply` has every router read its rules |
