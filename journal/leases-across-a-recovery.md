# No TTL lease is renewed across a restore or a recovery

**Problem.** A keep-alive promises that all of a lease's keys still exist. After a recovery no shard can know that: the home may have lost the record of a part, a holder the part itself, and an ordering group an expiry that one stripe saw.
Five known issues came from trying to know it all the same. Each fix added memory, and each piece of memory had cases of its own:

| Tried | What was left |
|---|---|
| [Holders remember 4,096 expired parts](bugs/a-lease-outlives-an-unlisted-part.md), with dates and epochs | It had four bugs, and past its limit it made unrelated leases unrenewable |
| A recovered ordering group notes the parts that its stripes saw end | Nothing is noted if its survivor never knew the part. A keep-alive then made the part again, and succeeded |
| Taking an unknown part for ended | It ended a live lease early |
| Stripes say how well informed they are | [That is in no snapshot](bugs/two-leases-go-wrong-after-an-ordering-group-is-recovered.md) |
| [A trail of directives](bugs/a-recovered-stripe-redates-writes.md), so that a lock's keys keep their order | No disk may have the old revision, so a waiter can pass the holder |

**Decision.** From cluster version 11, a shard that begins an epoch, or takes a recovered stripe back, marks every lease and part as unrenewable. Revisions already begin anew there, and clients already list again. Leases were the only thing that crossed.

- A keep-alive that meets a mark, or a lost part, is refused. It then marks the home too. Otherwise a client that retries for ever would keep the home's keys for ever, since the home renews before the parts do.
- A put still makes a lost part again. The home marks the lease as it lists the replacement.
- Lock and Campaign read the mark in the lock's shard just before they win. That costs one linearizable read for each win. The home was not asked, which [was wrong](vouching-for-a-lease.md).
- Holders no longer remember expired parts, and routers no longer date listings. The state keeps both for logs of version 10.
- If version 10 ran the recovery and the search for parts is still to come, that search marks the lease.

| Not chosen | Why |
|---|---|
| Ending the leases at once | It frees locks whose holders were promised a TTL, deletes all Events, and fails puts on the lease that a kube-apiserver is reusing |
| Answering with a TTL of 0 | That says the lease has ended, while its keys are still there |
| Answering `request timed out`, as version 10 did for its rare unrenewable leases | clientv3's `KeepAliveOnce` repeats that until its context ends, and it does not say what to do. The error is now FailedPrecondition. On a stream with other leases there is still no answer, since an error would end theirs too |
| Marking only open parts, as the first trial did | A survivor may have the part closed, and have lost its opening, its keys and their expiry. The next keep-alive would open it. So closed parts are marked too. A put must still be able to open one, so the holder answers OK with a flag, and not with an error |
| Letting the search mark every lease that it is asked about | An imported lease also counts as unlisted, in a shard that has ever been restored |
| Never making a part again in a keep-alive | The copies of the first releases are untimed until their holder's leader has found their home, and a keep-alive just after an upgrade must still time them |

**Cost.** Clients of locks and sessions lose them within one TTL of a restore or recovery, and take them again. kube-apiserver sends no keep-alive, and notices nothing.

**What stays, as part of the accepted loss.** A stripe's last writes can get later revisions. Until the waiter's lease runs out, clientv3's own election, which compares revisions in the client, can let it win.
A client with a new lease wins a lock whose holder's key was lost.

**Tests.** `leaseparts` plays six kinds of loss, each with and without a put before the keep-alive, and its seeded test now fails if any keep-alive is confirmed after a recovery of a shard with one of the lease's keys.
The simulation sends keep-alives after each recovery of a striped shard. A check after its other forced recoveries was dropped: 600 seeds had two, and neither with a lease. `conformance/operate/unrenewable_test.go` does it on real processes.
