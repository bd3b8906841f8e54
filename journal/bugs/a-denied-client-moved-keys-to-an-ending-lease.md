# A client that was denied `delete` moved keys to a lease that was about to end

**Fixed.** **Found by** an independent tester, who read [the guard of moves](a-denied-client-moved-leased-keys.md).

**How it showed.** The client granted a lease, let most of its TTL pass, and moved an Event to it from a fresh lease with the same TTL. It did the same with a key on a lease of its own.

**Cause.** The router compared the TTLs as granted, and not the time left.

**Fix.** The new lease must also end no sooner than the old one, or still be fresh: it has used at most half of its TTL, and at most 30 s and a twentieth.

| Option | Why not |
|---|---|
| No margin | Each kube-apiserver reuses a lease for up to a twentieth of its TTL, so an Event's update often goes to an older one. Two leases that are kept alive take turns at ending last |
| A margin from the old lease's time left | A series of moves would add the margins up |

**Tests.** `TestAClientThatMayNotDeleteShortensNoKeysLife`, and the same before `finalize`. Without the fix, both moves passed in each. `TestWhichChangesOfLeaseShortenAKeysLife` has the margins.

**Cost.** No more reads. Such a client cannot move a key to a lease that is late with its keep-alive.

## A put with no lease stays allowed

The same tester saw that such a client can take a key off another's lease by a put with no lease, which the manual's new sentence on moves forbade. We corrected the sentence, and not the code:

- The manual of 22ef8551 lets any client with `put` make that put, so a refusal would break programs that follow it.
- It deletes nothing. The key then has no lease, and the client cannot put it on one. The test above asserts both.
- The key then outlives its lease, but a client with `put` could as well write it again after it has expired.
- A guard on every put would cost such a client's swaps a linearizable read each, renewals too.
