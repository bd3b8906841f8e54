# Four failures that were never explained

Each happened once. We looked for them again after this release's fixes. **The three that we tried did not come back, and none has a proven cause.**

The two tests ran ten times each, unchanged and side by side, on four cores of a machine whose load average was 76 to 210. The build was that of 20a5ee2.

| Failure | Measured now | Does a later fix explain it? |
|---|---|---|
| [A put timed out](a-review-of-the-seams.md#the-long-fault-suite) in `TestIncompleteReplicaIsAskedForThePast` | Ten of ten passed | None that we can tie to it. Its shard had a bare quorum, so one slow sync is enough |
| [A change of term](a-review-of-the-seams.md#the-long-fault-suite) in `TestIdleShard/bulk` | Ten of ten passed | No. It came at load averages of up to 520, and the [guarantees](../docs/guarantees.md#failures) allow that a first stall costs an election |
| [A paused event leader cost 2.1 s](checking-the-relay.md) | In those ten runs, the first write after an idle leader's pause took 279 to 382 ms. No cut between followers came just before | No. The guarantees allow a wait of up to 2.4 s after a recent delay, which is still the likely cause |
| [A flood fell to 6,000 a second](independent-check.md) while a replica replayed its log | Not run | None that we can tie to it |

Ten passes do not rule out a failure that comes once in dozens of runs.
