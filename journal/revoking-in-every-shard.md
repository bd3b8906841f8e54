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

**What cannot be had.** If the home goes down between the intents and the parts' end, a holder cannot know the outcome. It must refuse reads for the whole outage, or delete a key
that a read has found, or leave the keys. The first lets one shard stop another, and the second breaks a promise. So after about 3.5 s its intent lapses, and the part is left to its timer or to another Revoke.
The client has then been told only `request timed out`.

**What it costs.**

- Cluster version 10: one write, one read and a snapshot record. Until `finalize`, a Revoke works as in 22ef8551.
- A Revoke is refused while a shard with a part is down or has the `CORRUPT` alarm, as at 5fccd61.
- With parts it takes two more commits in turn, four more reads and two pings. Without, it takes one more serializable read. We did not measure the rate.
- Linearizable reads of the lease's shards wait for it: at most 50 ms and two round trips for a stalled client's first try, about 0.6 s and a probe for a dead router, and about 3.5 s for a home that stays down. Writes do not wait.
- A client whose ping is over 2.5 s is refused. It could not finish a Revoke before either.
