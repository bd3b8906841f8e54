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
| Four tests of `internal/replica` | They shared 12 cores with three packages of simulations under the race detector, and eight more packages | The simulations run beside the linter. Four packages run at once |
| `TestPromise/NoQuorum` | It needs 32 idle cores, and did not have them. That is inferred from the table above | CI measures stolen time between its stages, and runs the test at the first pause with under 5%. After 70 minutes it runs it anyway |

`TestPromise` still runs once, with the same load and limits. Excusing a failure when time is stolen would have hidden a real one too.

CI's last lines repeated the first four lines of each failed test, which for a fault test are its first faults. They now leave those out, and keep the errors.

## Checks that CI lacks

CI now runs the drills `overload` and `events-no-quorum`, whose lease p99 was 7.7 and 12.5 ms. These three passed once by hand at about d53003a5, and are left out until CI itself passes steadily:

- The simulation caught all 39 of its sabotages, in 69 minutes of CPU.
- `TestMachinesFail` passed with `-real-cuts -impatient`, in 156 s.
- `TestGatewaysRecord` passed with gateways that forward, in 123 s.
