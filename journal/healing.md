# Healing

**Problem.** Among 1,000 machines deaths are routine, and each left its groups one failure from an outage until an operator ran a command.
With [the catalog](the-catalog.md) and [moves that add a member first](members-that-are-never-reused.md), healing only has to change the placement. The hard questions were when, and what else that breaks.

## Choices

Only the chosen options were built.

| Question | Options | Choice |
|---|---|---|
| The operator's file pins every process | Raise the generation at each move; keep it and let `apply` undo the move; or merge | Merge. The first makes the file useless after each death. The catalog lists the machines that each process has left, and a command replaces exactly those pins. A count of moves in the request catches a race |
| A router's endpoints are in the apiservers' flags | Leave it; move it for good; or move it and bring it back | Bring it back, at its old ports, unless clients have found it. Moved for good, two long reboots would leave an apiserver with no endpoint |
| How is a bad disk noticed? | The leader polls every group; the supervisor probes the disk; or it reports its replicas' state with each heartbeat | The last. The leader asks nobody while all is well, and one rule covers failed, hung and full disks and a replica that keeps crashing |
| Who must agree? | The catalog's leader alone; or a second witness | The group's leader for a replica, and the other voters for a router. A dead supervisor or one cut link then moves nothing |
| Which silent machines pause healing? | All; or those that are news | Those silent for half of `heal_after`, and not given up. Otherwise one flapping machine, or the first death among eight, would stop healing for good |
| What is rebalanced? | Anything uneven; or only what healing displaced, and new machines | The second. A planned pin cannot be told from an operator's. Sending replicas home also restores the planned layout exactly |
| A machine that keeps dying | A fixed probation; or one that doubles | It doubles. In the simulation, deaths five to ten of one machine cause no copy |
| Does `recover --catalog` turn healing off? | Yes, as first designed; or no | No. It would stay off unnoticed. The new leader waits for `heal_after` anyway, and each group's log has the last word |

`heal_after` counts as at least 5 s. Machines without a seat get a message every 2 s, so with less, a zone's first machine would be replaced before its last was missed.

## Measured

`scripts/drill-changes.sh` ran ten machines and the drill on three cores of a busy computer, without TLS, with `heal_after: 5s`. The load was 300 renewals and 7,500 events a second, a twentieth of the target.

| Run | Renewals stored | Their p99 | Events stored | Whole again, after `heal_after` |
|---|--:|--:|--:|---|
| Nothing happens | 100% | 23 ms | 100% | |
| The leaders of the leases, the catalog and the events die in turn | 100% | 53 ms | 98.1% | 3.2, 8.5 and 5.0 s |
| The same, seed 2 | 100% | 49 ms | 98.7% | 4.1, 5.6 and 9.1 s |
| The same, seed 3 | 100% | 40 ms | 99.1% | 3.0, 13.0 and 3.8 s |
| A rolling upgrade with its supervisors, finalized in 83 s | 100% | 28 ms | 99.9% | |

No answer was wrong. The missing events were never sent, since the drill bounds its calls in flight. A death of the catalog's leader adds its election, of 3 to 4 s.

The time to copy is that of rebuilding the same machine from an empty directory, after the flood:

| The machine holds | Rebuilt in | Healed in | Ratio |
|--:|--:|--:|--:|
| 148 MB | 1.2 s | 2.5 s | 2.1 |
| 460 MB | 2.5 s | 3.9 s | 1.6 |
| 461 MB | 2.7 s | 3.7 s | 1.4 |

So healing costs 1 to 1.5 s beyond the copy, and misses the target of twice the copy only where that takes about a second.

Two fault tests check a record of calls, on nine machines with TLS. In one, three machines die and return with their old disks. In the other, a zone is cut off and a machine flaps, and nothing moves.
All 36,796 and 16,808 lease writes were stored. Their p99 was 453 and 183 ms on those three cores, which the first run shared with other fault tests.

## At the full load

The same script ran once each with `--scale 1`, on 32 quiet cores that also had the drill.

| Run | Renewals stored | Their p99 | Events stored | |
|---|--:|--:|--:|---|
| Three deaths in a flood of 60 s | 100% | **196 ms** | 90.1% | Whole 5.3, 6.9 and 38 s after `heal_after`. The last was the event leader, and ended only after the flood |
| A rolling upgrade, with a flood of 120 s | 100% | 63 ms | 98.0% | It had not ended at the run's limit of 190 s. At a tenth of the load it took 92 s |

No answer was wrong, and no node was declared dead. But the first run **breaks the promise** of 100 ms. [A later entry](a-snapshot-just-in-time.md) has the causes, and runs that keep it.

We shortened the controller's pauses, and the beat of a small cluster, from which a silence counts. One more `copy` run showed no gain: 102 MB were rebuilt in 1.6 s and healed in 3.4 s, which is 2.1 times again.

## Where a replica goes

| Seen on separate machines | Cause | Now |
|---|---|---|
| Among 15, stripes went to the two lease machines of the zone, and the leases' budget fell from 3.2 to 1.0 GiB | An even number of replicas outweighed keeping classes apart | A new member ends no such separation if its zone has another machine. A critical shard must keep room to double |
| Among 127 with no spare CPU, the flood stalled for 2 to 5 s as five replicas moved | Probably the choice of machines: two of one stripe, two of another, and a survivor of a third. We had no logs of the stores | Of equal machines, it takes one whose groups have no other member dead or burdened. Only the simulation has checked that |
| Among 100, a stripe went beside a replica of `nodes`, whose budget fell from 3.2 GiB to 350 MiB. It held 251, and soon refused new Nodes | To the placer, a machine with one replica was as good as any other. The check of room asked only that the shard still fit | In a spacious cluster, stripes keep off the machines of unstriped shards and ordering leaders. Everywhere, a resident other than pods or a flood must keep room to double. To demand the size that `nodes:` plans for would have left small clusters unhealed while they held nothing |

A target must also have free disk for 2.5 times what it has yet to copy. A machine of routers whose disk is full no longer counts as silent.

## Wrong guesses

- **That routers learn members from the shard.** They learnt them from their machine's `cluster.yaml`. The independent check filled an apiserver's disk, and after two healed deaths its routers knew one of the three lease replicas: 4,017 of 13,760 writes failed.
  A router now asks other machines for the file while its own supervisor does not keep that current. To send members in beacons would fail once the last member that a router knew had gone.
- **That a router's way home was simple.** A hold on its machine made the controller forget the home. If the stand-in died, the router went home with new ports. `TestARouterGetsItsOwnPortsBack` showed both.
- **That an attempt which finds no room is cheap.** Each builds the file several times, and was repeated in every round. It now rests for a tenth of `heal_after`.
- **That one look shows a replica to be ailing.** Every follower is unhealthy for the moment of an election, and supervisors that started together look together. After a drain, `status` said for 5 s that replicas fail on two machines. We inferred that cause from the code. It now takes two looks.
- **That operations could keep moves out.** A `restart` waits for a dead replica, so it would have kept that from being replaced for ever. Moves now run beside it.

## Left open

- A broken copy begins again from nothing.
- Two machines of fewer than twenty that fail within half of `heal_after` pause healing until one is drained.
- Machines are not rebalanced by load, and a slow one is not replaced.
