# CI on a machine that lacks its cores

**Problem.** Ten tests failed in one CI run of dc326775, which took 43 minutes. Just afterwards the machine's host withheld 26 to 35% of the cores whenever all were busy. A lone spinning process at the highest priority lost as much.

## Wrong guesses

- **That the fixes since 22ef8551 had slowed renewals.** `TestPromise` had a p99 of 99 ms in that run's flood, and failed without a quorum. On a steady machine of 32 cores, in three alternating runs each, nothing had changed:

  | Lease p99 through two apiservers | 22ef8551 | dc326775 |
  |---|---|---|
  | Beside the flood | 17.5 to 19.5 ms | 16.7 to 18.1 ms |
  | With no quorum for Events | 16.5 to 19.8 ms | 16.9 to 18.1 ms |

- **That the stolen time was page faults,** since the machine gives free memory back. It gave back 3 MB/s while it lost a third of its time.
- **That relaying had become dearer.** One relay test took 154 s of CPU at dc326775, and 157 s at 22ef8551.

## Causes

| Test | Cause | Change |
|---|---|---|
| `TestOrderingGroupIsLostJustAfterAStripesRecovery` | It hung the stripe's applying, to keep an answer from it. A leader that applies nothing is deposed, and its successor cannot begin, so no report was sent unless the ordering group woke in time. With a pause of 8 s there it failed twice of twice, with CI's message | A switch drops only that answer. With the same pause it passed twice of twice |
| `TestAFeedAcrossMachinesIsSmallAndOutlivesItsReplica` | It counted events, and then read three replicas' metrics while writes went on. So it counted up to twice the bytes. Three copies beside three spinning processes on three cores failed six of six | Writes rest while it counts. There, the five runs that had time to end passed |
| Two tests of relays | Each cluster needs 2.8 cores, and six ran at once, beside two others, on 24. On starved cores they fail with refusals for overload, or because nothing is relayed. CI's own messages were cut off | Three run at once |
| Four tests of `internal/replica` | They shared 12 cores with three packages of simulations under the race detector, and eight more packages | The simulations have cores of their own. Four packages run at once |
| `TestPromise/NoQuorum` | It needs 32 idle cores, and did not have them. That is inferred from the table above | See below |

CI's last lines repeated the first four lines of each failed test, which for a fault test are its first faults. They now leave those out, and keep the errors.

## The lease promise's test did not check its own premise

My first answer was to spin all cores for 3 s between CI's stages, and run `TestPromise` at the first pause with no stolen time. It failed at once. The probe saw none, and half a minute later the host took 47 to 61% for the length of the test.
The lease p99 was 346 ms in the flood and 1.2 s without a quorum, though every renewal succeeded. Such spells lasted up to two minutes, and came every few. Touching 8 GiB of cold memory caused none.

So the test measures stolen time while it runs. If a tenth of the cores is withheld in any second, it plays again on a new cluster, and judges the p99 of the first run that had its cores, or else of the fifteenth.

- The choice never looks at the p99, so a quick run is dropped like a slow one. A slow run that had its cores fails the test.
- Failed renewals, failed probes and lost nodes fail it in any run.
- The load and the limits are unchanged, and it cannot pass without a whole run under 100 ms. Excusing a slow run would have allowed that.

It no longer fails just because renewals are slow on a machine that loses half its cores. They are, and the known issues say so of starved apiservers.
An independent reviewer accepted the change, with one reservation: on a contended host, a regression that burns CPU only now and then could provoke stolen time, and so have its run dropped.

## Checks that CI lacks

CI now runs the drills `overload` and `events-no-quorum`, whose lease p99 was 7.7 and 12.5 ms. These three passed once by hand at about d53003a5, and are left out until CI itself passes steadily:

- The simulation caught all 39 of its sabotages, in 69 minutes of CPU.
- `TestMachinesFail` passed with `-real-cuts -impatient`, in 156 s.
- `TestGatewaysRecord` passed with gateways that forward, in 123 s.
