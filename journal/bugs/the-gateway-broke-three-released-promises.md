# The gateway's manual became weaker in three places

**Found by** a review that compared it with the manual of 22ef8551.

## A renewal "is never sent again"

**Cause.** [A fix for frozen apiservers](a-forwarded-renewal-waits-for-a-frozen-apiserver.md) gave a renewal a second try, which webhooks and the audit log saw. We had [argued](a-second-try-brings-a-lease-back.md) that somebody must send it again. That can be the kubelet.

**Fix.** The second try is gone. A renewal gets 504 as soon as its apiserver has ignored both a probe and all Leases for a second, if another is ready.
A 504 after 250 ms of silence alone would also fail renewals that have only met a change of leader.

**Tests.** `TestARenewalIsSentOnce` and `TestAFrozenAPIServerLetsGoOfItsRenewalsAndSeats`, which replace those of the second try. The latter also shows that an Event passes within 0.5 s when a frozen apiserver holds every seat.

**Cost.** In that test, a renewal that the apiserver holds as it freezes gets 504 after 1.4 s. With the second try it succeeded within 0.5 s.

## Any other request is "forwarded unchanged"

**Cause.** [The gate for floods of gets](a-flood-of-gets-passes-the-gateway.md) answered 429 when its queue dropped a request.

**Fix.** Such a request joins again, and is forwarded with no seat before 20 s are over. `TestTheLastGateRefusesNothing` shows it.

The delay must stay. A gateway can spare an apiserver only by delaying or refusing, and with neither the lease p99 was over 1 s. The released manual promised "at once" for Leases alone.

**Cost.** A flood whose callers each wait 15 s or more now reaches the apiservers, as far as the gateway has room to hold it. Not measured.

## A hang-up counts once it arrives

22ef8551 promised that a read settles a timeout only for "the router's own client", and behind a proxy "only once the proxy has passed the cancellation on". A gateway is such a proxy, so the new sentence takes nothing back.
[No gateway can do better](a-direct-write-outlives-its-caller.md): until a hang-up arrives, its caller looks the same as one that waits.
