# A stall of the gateway ends renewals in an outage

**Found by** an independent tester, who stopped the serving process for seconds while a shard or the apiservers were away.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| After 11 s, no renewal passed until the default shard was back | Rules that were last held 10 s ago stayed stale | That age leaves out the gateway's stalls | `TestTheLastRulesOutlastAStallButNoOtherGap` |
| After 12 s, no Event passed until an apiserver was back | Time in which the apiservers' Leases were unread counted as served | A stall counts only until a read shows that none was renewed | `TestAStallEndsEventsOnlyIfAnAPIServerServedInIt` |
| A known token that was idle for 20 s never counted again | Only use kept it good | It is kept until its limit, and counts again if nobody answers about it | `TestAnIdleTokenCountsAgainOnlyIfNobodyAnswersAboutIt` |
| After 3 s in the default shard's outage, every renewal failed | The parent replaced the process, since an apiserver was ready. The new one could not read the trusted headers | A process that goes by its last rules is irreplaceable too | `TestRenewalsOutlastTheRulesShardAndAllAPIServers`, for the sign |

The same tester saw a revoked token renew beside a draining apiserver, whose 401 was ignored since it was not ready. It is now ignored only until that process has been ready:
`TestA401IsDoubtedOnlyUntilItsAPIServerHasBeenReady`.

**Cost.** In the rules' outage, a frozen gateway is replaced after 15 s, not 1 s. A node's token is remembered, by its hash, for 10 minutes.
An apiserver whose token webhook has stopped also answers 401. If that happens as the last one drains, good tokens end until one is back: another tester showed that, in two runs of two.

**A bug of this fix,** from that tester. The whole gateway was paused for 51 s, in which a webhook was added and the default shard then stopped. It came back to renew by its old rules, since any stall was excused.
Now only the 15 s are, for which its parent spares it: `TestTheLastRulesDoNotOutlastAPauseOfTheWholeGateway`.

**Left.** A gateway that crashes, restarts or stalls for over 15 s late in the default shard's outage still forwards nothing for certificates.
It must read from `kube-system` which headers the apiservers believe, and by then they have dropped that cache. Handing those to the next process was not tried.

**Wrong turns.** The first fix for idle tokens let a revoked one count 10 s longer in `TestATokenOutlastsSilenceUntilItsLimit`. We blamed a tie of timers, wrongly: a failed question was dated from its turn, so the next came late. It is now dated from the token's use.
`TestATokenOutlastsThe401OfAStartingAPIServer` only made a ready apiserver unready, which is the draining case. It now also ends its connections, as a restart does.
