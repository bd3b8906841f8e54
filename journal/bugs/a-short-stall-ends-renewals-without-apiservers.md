# A short stall ended renewals for as long as the apiservers were away

**Found by** an independent tester, who killed the apiserver and then stopped the gateway's serving process for 3 s. Its parent replaced it after a second, and every renewal got 503 from then on.

**Cause.** Findings are only in that process's memory, and a new one needs an apiserver to make them. The parent did not know that.

**Fix.** Each beat now says whether the process is irreplaceable: it renews Leases, has no ready apiserver, and knows of no gateway that has one. The parent then waits 15 s, and not one.
It still ends a process that stays frozen, in time for its nodes to reach another gateway within their 40 s.

The parent could have kept the findings for the next process. But that needs all the rules, tokens and keys too, and a new KMS seed cannot be tried with no apiserver. We did not build it.

**Tests.** `TestAProcessThatIsIrreplaceableOutlastsAShortStall`, and the case `AShortStall` of `TestRenewalsNeedNoAPIServer`. The tester's script showed the bug before, and passes now.

**Cost, and what is left.** With no apiserver, a frozen gateway holds its nodes for 15 s. After a longer stall, or a crash, it renews nothing until an apiserver answers.
