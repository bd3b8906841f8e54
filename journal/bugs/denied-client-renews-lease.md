# A denied client keeps denied keys alive (fixed for others' leases)

Found by going through every call of the API for ways to a denied key. A client can list leases and renew one that holds keys denied to it, so that a dead owner's lock never ends. It reads and changes no key.

**Cause.** A keep-alive is checked only as the verb `lease`, which has no key.

**Tried.** Both checked the lease's keys in the router, for a client that is denied any put. Leases had a TTL of 10 s, on one clientv3 and 4 shared cores.

| Check | Outcome |
|---|---|
| Before each renewal, as for a revoke | [It ended live leases](a-deny-rule-ends-live-leases.md), and was taken out |
| In each renewal's own goroutine, and skipped if it fails or takes 0.2 s | None of 6,000 leases ended, but 3,758 of 20,000 did (one run each) |

A cheaper check would not be enough. etcd's protocol cannot refuse one keep-alive: the only error ends the stream, which carries all of the client's leases.
So one lease with a denied key cuts off the others. And while a shard with keys of the lease is down, a check must either pass the denied client or end the allowed one's lease.

**Fix.** A lease records a hash of the identity that granted it. A restricted client's renewal carries its own, and the shard renews at once unless both are known and differ.
So an owner's renewal calls no other shard, and costs what it did. Only a stranger's is turned back. The router then lists the lease's keys in the shards that a rule covers, with reads that wait for no write, and sends it again or denies it.
A denial ends the stream only if that has named no other lease. Otherwise the renewal gets no answer, and clientv3 gives that one lease up at its deadline.
A check that cannot finish in 0.5 s passes, so that an outage ends no lease that was handed to another identity.

**What stays open.** The granter's own renewals, and leases with no known granter. For a lease with one denied and one permitted key, any answer either keeps the first or deletes the second,
so a rule would end its owner's live keys. We keep them.

**A failed attempt at the rest.** We gave each renewal of a restricted client the stranger's check, before its one commit. That refused the granter, as the marked test asks, and was taken out for two reasons:

- It lets one client delete another's keys. Bob, who is denied alice's keys and cannot revoke her lease, puts a key that is denied to her on it. Her renewal is then refused, so her own keys would end.
- Renewals of leases with no denied key slowed from 38,700 a second to 6,200. Those are medians of 5 passes over 5,000 leases on one stream, each with a key in another shard that a rule covers, on 3 cores of a busy machine.

To refuse only a lease whose keys are all denied would avoid the first, but needs the same reads, and the client passes by adding one permitted key. We did not build that.
A full fix would end the denied keys alone, one TTL after the last renewal that was permitted for them. That takes a deadline for each key, and so new formats of the log and the state.

**Cost.** Eight bytes in each lease. A restricted stranger's renewal takes two commits and up to three reads in the usual layout. With 20,000 leases of 10 s, each with a key in another shard and all renewed by one such stranger, none ended in 25 s (one run, 4 shared cores).

**Tests.** `TestADeniedClientKeepsNoKeyAlive`, whose last step is marked as a known bug, `TestADeniedClientsFirstRenewalIsRefused`, `TestAKeyThatIsDeniedToAGranterEndsNoneOfItsOthers` and `TestALeaseKnowsItsGranterAfterASnapshot`.

**Later.** Closed. A restricted client renews only its own identity's leases, which the lease's shard alone can tell, and the check that passed after 0.5 s is gone. A lease with no known granter goes by its keys, and a check that fails now refuses. A granter's renewal is legitimate, so that step left the test. See `TestADeniedClientsRenewalIsRefusedWhileTheKeysShardIsDown`.
