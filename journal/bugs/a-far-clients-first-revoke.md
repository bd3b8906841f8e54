# A far client's Revoke is refused if it is its connection's first write

**Found by** an independent test of clients' records.

**How it showed.** A unified port's lease had keys in three shards, each with 20 gets a second. On a new connection with a ping of 1.3 s, 4 of 4 Revokes got `too many requests` after 6.9 s, and 3 of 3 at 1 s.
After one grant on that connection, none of 7 did. The refusal is true.

**Cause**, in part. `sealCopies` takes a client that has never been pinged for a near one, and seals class by class.
We also blamed `Sighting.Next`, which gives a first answer no allowance. But a `Writer` by itself sends a new client's first write within two pings, like any other.

**Tried.** Pinging such a client before the seals, and sealing all at once if it has not answered in 0.5 s. That failed 4 of 4 at 1.3 s, and 4 of 5 at 1 s against 3 of 4 without it, so it was not kept.
In the one that passed, the seals took three and four pings, against two and three on a connection that had written.

**Not tried.** Taking the first round trip from the acknowledgement of HTTP/2's SETTINGS. It changes what every connection's first write may assume about its client.

**Test.** `TestReadersDoNotStarveAFarClientsFirstRevokeOverClasses`, marked as one that may fail.

**Later.** Still open with [parts](../timing-leases-in-parts.md), and the call now times out with the lease ended and its parts left. At a ping of 1.3 s the home's step took three pings, 3.9 s, and one more did not do for the parts'. Having reads wait for the parts' step from its first ping changed nothing: 5 of 5 failed. It was not kept.

**Mostly fixed**, once we traced each attempt and stopped guessing. At 1.3 s the call took six round trips, the request's own included, and two were waste.

1. A leader recalls only routers that have written lately. The home's step waited two pings, was sent with an old stamp, and was overtaken. A router now tells the leader as soon as a write waits for a client that is far or has never been pinged.
2. Both holders refused the first attempt, a millisecond apart. The first refusal sent a ping, which was thus too early for the second holder. A ping to a client over 0.5 s away now waits a thirty-second of its round trip.

With both, 5 of 5 succeeded on a very busy machine: two in 5.3 s and three in 6.6 s. We did not time each change by itself. Four or five round trips remain, so from a ping of about 1.4 s the call can still time out, and the known issue stays for those.

We took the test's marker off too soon. With many copies and other tests on four cores, at a load average over 200, 11 of 66 failed, and only 16 took four round trips.
A first write had 10 ms from its client's answer, which could run out between the home's step and the parts'. It now also gets an eighth of the client's round trip: 7 of 72 failed, and 42 took four.
With no other test beside them, 28 of 28 passed, so we have no trace of a failure. We suppose that a starved router answers a recall late, after which reads overtake it by design.
The marker is back, and `TestALeaderHearsOfAWriteThatWaitsForAFarClient` holds the first change on a simulated clock.

**Fixed** by [deciding a Revoke once for all shards](../revoking-in-every-shard.md), which no read overtakes. The test is an assertion again.
