# A read's revision did not settle a Revoke that was held up

**Found by** an independent test of seals. [The first fix](seals-broke-other-things.md) left it open for seals that last over 0.5 s.

**How it showed.** A Revoke seals a lease's copy, is held up, and is given up. A get of another key in that shard waits 0.5 s and gives a revision.
The Revoke then commits. A read at that revision finds all the lease's keys, and they are deleted at a later one.

**Cause.** A read of other keys stopped waiting once the seal was 0.5 s old.

**It has to wait.** The holder sees the same whether the lender has committed or not. If it has, the deletion gets a revision after any that the holder gives meanwhile.

**Fix.** The replica still holds the read while the seal is young. It then reports the seal, as it does to a read of the lease's own keys, and the router waits for it without a turn, or lifts it after 3.5 s.
A second Revoke that shares a seal no longer makes it young again, or a read could have missed it both ways.

As first built, each read carried every old seal and waited for each apart, and a router that dies as many sessions close leaves thousands. So an answer lists 64 at most,
and the reads that meet more share one wait for all of the shard's.

| Option | Verdict |
|---|---|
| Refuse the later read at that revision as compacted | Needs a replicated record of such revisions, and cannot reach a list that kube-apiserver serves from its cache. Not built |
| Lift the seal after 0.5 s | Starves the Revokes of far clients, and still needs the lender. Not built |
| Report young seals too, and drop the replica's wait | Each read would carry every Revoke under way. Not built |

**Cost.** Availability. If the default shard stops during such a Revoke, all linearizable reads of the shards with its seal fail until it is back, where only those that covered its keys did.
A Revoke that waits for another holder which is down can hold them up for 4 s, and so does a router's death. When one died as 20,000 sessions closed, the slowest get of another key took 5.7 s, from 0.9 s, in one run each. Writes that read nothing, serializable reads and watches go on.
That holds for any lender. An independent test stopped a split's source during the Revokes of its own port's leases, and 15 of 15 gets of the split-off shard failed. The manual had denied that, and now names every lender.

**Tests.** `TestTheRevisionOfAnyReadSettlesARevokeThatIsHeldUp` failed before. `TestAReadThatMeetsTooManySealsToListWaitsForAll` is in `router`. `TestOnlyLinearizableReadsWaitForARevokeInDoubt` replaces a test that required the old answer for other keys.
