# A seal worked twice after `vouch`

**Found by** an independent test of disks.

**How it showed.** A replica was sealed with one keeper, and its disk copied. The keeper paused, the operator vouched for the true disk, and a write was acknowledged with the third replica.
Later the replica booted from the copy. The keeper confirmed the seal, and a linearizable read missed the write.

**Cause.** `vouch` let a sealed replica take part though no keeper had heard of that start, so the token stayed good.

**Why it takes time.** The copy and the keeper see exactly what they would see after an ordinary slow reboot with the third machine dead. No message can reach a keeper that is cut off.
So either a seal has a limited life, or `vouch` can never be taken in this state.

**Fix.** A keeper tells no token that is over 10 minutes old, by its monotonic clock or its wall clock. `vouch` for a sealed replica is taken once a keeper has answered this start,
or the start is 10.5 minutes old. Until then it says which peer it waits for, and how long.

| Option | Verdict |
|---|---|
| Have `vouch` tell the operator to destroy all copies | A warning is no fix |
| Drop tokens after a pause | Misses a keeper that is cut off |
| Take a refused connection for a keeper's end | Built first, and removed. A firewall that rejects connections to a running keeper sends the same refusal, and the old copy was then trusted again |
| Store the seal's time, and count from that | A clock that is set forward would end the wait while the token lives |
| Age tokens in ticks | A paused process has none |
| A life of a minute | Shortens the wait, but most servers take longer to boot |

**Tests.** `TestVouchingLeavesNoSealThatStillOpens`, `TestVouchingNeedsNoWaitOnceAKeeperHasAnswered`, `TestASealOutlastsAnOrdinaryReboot`, `TestASealedReplicaIsVouchedForOnceItsKeeperAnswers` and `TestVouchWaitsForAKeeperThatIsSilentOrRefusesConnections`.

**Cost.** A reboot of over 10 minutes with another machine down needs `vouch`, which is then taken at once. If every keeper is down, `vouch` waits up to 10.5 minutes.
Where a keeper's machine is up, starting its replica ends the wait, even with an empty directory.
