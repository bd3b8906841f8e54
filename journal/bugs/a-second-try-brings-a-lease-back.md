# A second try brings a deleted Lease back

**Found by** an independent tester, who paused one of two apiservers for 1.2 s. A PUT got 200, a DELETE 200, a GET 404, and a later GET found the Lease again.

**Cause.** [Our fix for frozen apiservers](a-forwarded-renewal-waits-for-a-frozen-apiserver.md) took every PUT for a swap. But a PUT with no UID creates a missing Lease, whatever version it names.

**Fix.** Only a body that names both a UID and a version gets a second try, as a kubelet's does. The body is decoded only when that try is due.
The losing try is not canceled. That would leave a race, and its apiserver would then owe no answer and look idle.

**Why a renewal is still sent twice.** The gateway cannot take a request back from a frozen apiserver, or learn what became of it. So the renewal either stalls for as long as the freeze, or somebody sends it again.
"Never stalls" and "never sent again" cannot both hold. The manual keeps the second for every other request, and for a renewal once it has been answered.

**Tests.** `TestAPutThatCouldCreateItsLeaseIsSentOnce` and `TestOnlyAUIDWithAVersionReplacesOneVersion`. `TestARenewalPassesASilentAPIServer` now sends such a body, with the same assertions.

**Cost.** Other PUTs wait for a frozen apiserver, as in 22ef8551. Not measured.

**Later.** The second try and its tests were [replaced by an early 504](the-gateway-broke-three-released-promises.md).
