# A denied client keeps denied keys alive (open)

Found by going through every call of the API for ways to a denied key. A client can list leases and renew one that holds keys denied to it, so that a dead owner's lock never ends. It reads and changes no key.

**Cause.** A keep-alive is checked only as the verb `lease`, which has no key.

**Tried.** Both checked the lease's keys in the router, for a client that is denied any put. Leases had a TTL of 10 s, on one clientv3 and 4 shared cores.

| Check | Outcome |
|---|---|
| Before each renewal, as for a revoke | [It ended live leases](bug-a-deny-rule-ends-live-leases.md), and was taken out |
| In each renewal's own goroutine, and skipped if it fails or takes 0.2 s | None of 6,000 leases ended, but 3,758 of 20,000 did (one run each) |

A cheaper check would not be enough. etcd's protocol cannot refuse one keep-alive: the only error ends the stream, which carries all of the client's leases.
So one lease with a denied key cuts off the others. And while a shard with keys of the lease is down, a check must either pass the denied client or end the allowed one's lease.

**Not tried.** Record who granted a lease, never check that identity, and check only others. That needs a new field in the log and the state, and does nothing for imported leases or clients without certificates.

**Test.** `TestADeniedClientKeepsNoKeyAlive`, marked as a known bug.
