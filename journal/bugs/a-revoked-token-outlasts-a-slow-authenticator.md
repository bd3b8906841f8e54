# A revoked token outlasted a slow authenticator

**Found by** an independent tester, with 2,500 nodes with tokens and a webhook that took 3 s. The apiserver stayed ready and refused 100 revoked tokens after 12 s. 8 and 9 of them still stored Events over 45 s later.
The tester found the other three cases by reading.

| Cause | Fix |
|---|---|
| A token that found none of the 256 places for a review was renewed as if no apiserver answered. So was one whose review got 429 | Reviews wait in turn. For Events, only an answer renews a token, unless no apiserver is ready and no review has been answered for 5 s |
| A 401 was ignored while no apiserver was ready, though one that is only overloaded still answers | It is ignored only from an apiserver that is starting, or fails its own checks |
| The 401 of such an apiserver, for a forwarded request, made the gateway forget a good token. That ended its direct renewals in an outage | The same rule serves there |
| A token counted for 20 s after its review, even past its stated expiry | The expiry bounds that too |

**Renewals differ on purpose.** Our first plan ended a token for everything after 20 s. But 15,000 nodes and a review of 170 ms already fill the places, and their renewals would then be forwarded to the same slow authenticator.
So a token renews its own Lease while its question waits or fails. A revoked one does so until its turn comes, and for 10 minutes at most.

**Not changed.** Only a gateway that has seen a token knows it, so in an outage a node with a token cannot move to another. The gateways could share that only through the store, where any client could forge it.

**Tests.** `TestRevokedTokensEndBehindASlowAuthenticator`, `TestATokenEndsWhenItSaysAndOtherwiseRenewsThroughRefusedReviews` and `TestATokenOutlastsThe401OfAStartingAPIServer`. The tester's script showed the bug before, and passes now.
`TestATokenOutlastsSilenceUntilItsLimit` required a token at the very moment when the apiservers began to refuse it. A review that waited can now end it then.

**Cost.** Behind a slow authenticator, some Events of good tokens are forwarded. Each review that waits keeps a goroutine and its token.
