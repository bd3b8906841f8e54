# The tests did not pass on two cores

**Found by** running the README's commands in a fresh clone, as a user without root, on two cores of a busy machine. `keyspace drill`, the package tests and the Kubernetes tests passed.

| Test that failed | How | Alone on two cores |
|---|---|---|
| `TestRelayFailsAndNoWriteDoes`, twice | Writes were refused for overload. In one run 16,231 were, and 18,549 were answered | Passed twice, as it did twice on 29af93a |
| `TestWritesGoOnWhenTheLeaderCannotHearItsRouters` | The leader moved after 1.12 s, where 1 s is allowed | Passed |
| `TestALargeReplyDeposesNoLeader` | The leader was moved once | Passed |
| `TestACostlyClientStopsNobodyElse` | Five of the bystander's requests timed out, while another package's clusters ran | That case passed three times, and its whole package once |

**Cause.** Two clusters with their loads, or two packages of them, shared the two cores. The relay test's load alone nearly fills both: even alone, up to 125 of its writes were refused outside the intervals that it judges.

**Fix.** With fewer than four cores, the fault tests run one cluster at a time, and `make test` runs one conformance package at a time. No test's limit, timing, load or seed changed, and larger machines run as before.

**Cost.** On two cores the short fault tests take 12 minutes, where they took 7 and 11.

**A wrong guess.** The first failure was put down to other work on the same two cores. It came back on cores of its own.

**Not explained.** Why a starved router took a large reply for a cut. The move cost time, and the recorded history broke no promise.
