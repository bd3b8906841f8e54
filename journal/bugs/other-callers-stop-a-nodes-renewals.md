# Other callers stop a node's renewals at the gateway

**Found by** two independent testers. A user with as many watches as it may have got all renewals of one of 64,784 nodes refused. And one connection with no credentials, which held 120 requests open,
got 45 of 45 renewals refused for a node with a new token.

**Causes.** Accounts were hashed into 65,536 slots, and a node shared the quarter of whoever had its slot. A token had to find room in the strangers' account before it could be shown to be good.

**Fix.** Accounts are counted exactly. Each connection may have one Lease and one other request wait for their tokens to be judged, with no room but the connection's own.

We looked for other things of which a caller can take all, and found three. The tests showed each.

| Way | Fix |
|---|---|
| A node's own watches fill its quarter | An account's first MiB of Lease requests does not count against it |
| One user's requests for Leases fill the last eighth | Only that first MiB may use it |
| Connections with no credentials reach the limit on connections | The oldest gives way to a new one, once it has had a second to show a token |

**Tests.** `TestAFullAccountCostsNoOtherItsRoomNorItselfItsUrgentClaims`, `TestOneAccountCannotFillTheLastEighth`, `TestStrangersWhoFillTheirRoomStopNoNewToken` and `TestStrangersConnectionsGiveWayToANodes`.

**Cost.** Two uses of one of 256 locked maps for each request. Not measured.
