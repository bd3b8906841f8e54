# A Revoke ends a lease in every shard or in none

**The problem.** With [parts](timing-leases-in-parts.md), a Revoke ended the lease at home, and then each part for as long as its client waited.
A cancel, a dead router or a far client left keys of a lease that no longer existed. Finishing it in the background is not enough:
a read that found a key after the call timed out has promised that the call will never delete it.

| Option | Why not |
|---|---|
| Servers finish it, with nothing before the commit | It deletes a key that a read has found |
| The parts first, each tied to the client | The same, for the home's keys |
| A holder's read asks the home | Every read pays, and fails with the home |
| Use a restricted Revoke's seals as marks | That Revoke reads keys under its seals, so it would wait for itself. Seals also hold up puts, and stripes must be told |
| A read aborts the Revoke that it meets | Readers starve a far client again |
| Only reads of the lease's keys wait | A read of any key settles a write at that read's revision, and a test holds us to it |

These were judged by argument, and not built. **We chose two phases,** which `internal/router/leaseparts/intent.go` describes.
No step is tied to the client. One ping after the last intent replaces the pings of all steps, so a far client needs three round trips and no reader can overtake it.
Our first sketch tied only the home's commit. That is unsound: its ping may be older than a holder's intent.

**A holder in doubt.** If the home goes down between the intents and the parts' end, or a holder hears from neither home nor router, it cannot know the outcome.

| Option | Result |
|---|---|
| Its intent lapses after about 3.5 s | Built first. It is a guess, and [left Revokes partial](bugs/a-revoke-stayed-partial.md) |
| It refuses all linearizable reads until it knows | As at 5fccd61: one shard's outage stops another, and the gets of renewals |
| It refuses only what names the lease or its keys, until it knows or the part expires | Chosen. Stripes learn of the doubt as a seal |

Reads of other keys still wait a while, so that their revisions settle a Revoke that meets no fault. After that they go on.
Such a revision, or a watch's progress, may then come before the deletion. Only the second option avoids that, since a revision that is given out while the outcome is unknown can neither show the deletion nor rule it out.

**What it costs.**

- Cluster version 10: one write, one read and a snapshot record. Until `finalize` there are no intents, so a Revoke that times out can stay partial. Unlike 22ef8551, it is already refused while a shard with a part is down or its client is too far.
- A Revoke is refused while a shard with a part is down or has the `CORRUPT` alarm, as at 5fccd61.
- With parts it takes two more commits in turn, four more reads and two pings. Without, it takes one more serializable read. We did not measure the rate.
- Writes and linearizable reads that name the lease or its keys wait for it, and fail while the home is down. That includes a list whose range has such a key.
- Other linearizable reads of its shards wait until the intent is overdue, which takes about 3.5 s. [Some wait less, or not at all](bugs/a-stalled-revoke-held-other-reads.md). Other writes do not wait.
- While a striped shard has an intent, each linearizable read goes to its stripe's leader, which asks the ordering group itself.
- A client whose ping is over 2.5 s is refused. It could not finish a Revoke before either.

**Later,** [a holder could decide too](bugs/a-revision-left-a-revoke-open.md), and the other shards took the second option.
