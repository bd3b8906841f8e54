# A starved gateway blames its apiservers

**Found by** a review of changed tests. With the race detector and six copies on three cores, `TestOneCallersResetsFailNobodyElse` gave another node's renewal 504 in 2 to 5 runs of 25.

**Wrong guesses.** We suspected the budget of resets, and a recall after a late probe. Logging each failure's error showed neither.

**Cause.** The gateway ends a connection whose apiserver ignores a ping for 3 s, and it timed that by the wall clock. In a starved process a goroutine waits seconds for its turn, while timers mostly pass the queue.
So the time ran out while the ping or its answer waited for a goroutine. The test's impatient clients probably cause that wait, since they dial anew for as long as no handshake has ended.
Dials had the same mistake, and gave 503. So had probes, whose failure can recall an apiserver's renewals.

**Fix.** All three now go by the clock of package `awake`. Its goroutine goes through the scheduler's queue every 20 ms, and each turn counts for at most 50 ms. net/http's timeout for pings cannot use that clock, so both kinds of connection now have an `h2.Watchdog`.

| Clock | Cases that failed, with 16 copies on three cores |
|---|---|
| The wall's | 56 of 144 |
| Turns of 50 ms that count for up to 150 | 3 of 144, and 2 of 192 |
| **Turns of 20 ms that count for up to 50** | No 504 in 480 |

With six copies, none of 162 cases failed. With 16, the renewal never reached its apiserver in 7 of the 480.
In another 12, all in one run that was several times slower, the test's own minute ran out.
With 20 copies, 6 of 180 never arrived. One got 504 after 17 s. Five lost their own connection after 10 to 20 s, which fits the gateway's 10 s for a handshake. We left that, since client-go waits no longer.

**Tests.** `TestAStarvedGatewayBlamesNoAPIServer` failed 5 of 5 before. Its first version had 600 busy goroutines, and failed only 2 of 5, probably because the old timers then waited in the queue too.
`TestEveryRenewalEndsWhenTheOnlyAPIServerFreezes` shows that both kinds of connection still end. `TestOneCallersResetsFailNobodyElse` has its case with gets back.

**Cost.** A gateway whose goroutines wait over 30 ms for a turn notices a dead apiserver later, in proportion. The clock wakes the process 50 times a second. Neither was measured.

**Two bugs in this fix,** found by an independent tester. Go's dialer shares only a deadline among a name's addresses, and the new context has none. So a name whose first machine had vanished was never reached, and renewals got 503 for good.
A dial now has the wall clock's time-out again, and is repeated if that ends it first (`TestANamesSecondAddressIsTriedIfItsFirstIsSilent`). And a silent apiserver was logged as `context canceled` (`TestAProbeThatTimesOutSaysSo`). Both tests failed before.
