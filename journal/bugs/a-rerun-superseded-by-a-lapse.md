# An export's rerun was ended by the lapse of the killed run's fence

**Found by** an independent test of moves. An export was killed between two shards' confirmations. A rerun that was under way 22 s after the first fence failed, and the closed shard served nobody until a third run.

**Cause.** After a cutover a rerun lifts no fence, so the unconfirmed one kept its [lapse](a-kill-in-the-freeze.md), and a lapse supersedes whichever run is current.

**Fix.** Such a rerun first sets every fence again, with no lapse. The first fix did so only for shards that report a lapse, and missed stripes, since a striped shard reports its ordering group's state. Having a lapse spare later runs was not tried: it would let a fence lift under a run that relies on it.

**Cost.** After such a rerun has begun, those shards take no writes until an export finishes or `keyspace reopen` is run.

**A second way.** A lapse in the few calls between the rerun's take-over and that step still ended it. The take-over itself now puts any lapse off until 10 s later, for splits and `reopen` too.
Canceling the lapse there would leave the fence for good if the rerun were killed next.

**Tests.** `TestAnExportsRerunOutlastsAnUnconfirmedFence`, `TestAFenceThatLapsesAsAnExportsRerunBegins`, `TestATakeOverPutsALapseOffAndKeepsIt`.

**The second fix blinded the first test.** It held the rerun for 6 s, which the take-over's 10 s now outlasted, so it passed with the first fix taken out. An independent reader found that by trying it, and proposed a longer hold. It is now 16 s.
