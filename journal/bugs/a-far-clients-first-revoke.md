# A far client's Revoke is refused if it is its connection's first write (open)

**Found by** an independent test of clients' records.

**How it showed.** A unified port's lease had keys in three shards, each with 20 gets a second. On a new connection with a ping of 1.3 s, 4 of 4 Revokes got `too many requests` after 6.9 s, and 3 of 3 at 1 s.
After one grant on that connection, none of 7 did. The refusal is true.

**Cause**, in part. `sealCopies` takes a client that has never been pinged for a near one, and seals class by class.
We also blamed `Sighting.Next`, which gives a first answer no allowance. But a `Writer` by itself sends a new client's first write within two pings, like any other.

**Tried.** Pinging such a client before the seals, and sealing all at once if it has not answered in 0.5 s. That failed 4 of 4 at 1.3 s, and 4 of 5 at 1 s against 3 of 4 without it, so it was not kept.
In the one that passed, the seals took three and four pings, against two and three on a connection that had written.

**Not tried.** Taking the first round trip from the acknowledgement of HTTP/2's SETTINGS. It changes what every connection's first write may assume about its client.

**Test.** `TestReadersDoNotStarveAFarClientsFirstRevokeOverClasses`, marked as expected to fail.

**Later.** Still open with [parts](../timing-leases-in-parts.md), and the call now times out with the lease ended and its parts left. At a ping of 1.3 s the home's step took three pings, 3.9 s, and one more did not do for the parts'. Having reads wait for the parts' step from its first ping changed nothing: 5 of 5 failed. It was not kept.
