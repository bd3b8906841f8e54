# A Revoke that timed out deletes keys in other shards later

**Found by** our own review of the manual, and shown by an independent recorded check. **Fixed**, at the second try.

**How it shows.** The pod shard is paused. A Revoke on the unified port times out. The shard wakes, a linearizable read finds the pod, and a moment later it is deleted.

**Cause.** The revoke commits in the default shard's log, and each holder deletes its keys afterwards.

With no fault, 43 of 57 canceled Revokes deleted a pod after a read had found it.

**Something must wait.** Take a holder that is cut from the lender. In one run the lender has committed the revoke, and in another it has not. The holder has seen the same in both,
unless it was told to prepare before the lender committed. So either every read of a leased key depends on the lender, or every Revoke depends on its holders.

**Fix.** The Revoke depends on its holders. It takes the path that a restricted client's already had: seal the lease, seal each copy, and revoke on condition of that seal.
A lease with no copy is still revoked in one write, on that condition. The seal in a holder is the client's own write, so a read of that shard either sees it or bars it for good.
A linearizable read names its keys, and the replica reports the sealed copies among them. The router waits until those seals are gone, with the copy or by being lifted, and reads again.
It waits only for the seals of its first try, or a stream of Revokes could starve a list. It gives up its turn meanwhile, so other keys' reads pass.
A router reaches shards that it does not serve for this.

| Option | Verdict |
|---|---|
| Every linearizable read of a shard with copies first asks the lender, for up to 0.5 s | Built, and taken out. It [failed striped reads](a-slow-lender-fails-reads.md), [slowed node leases' reads](a-lenders-flood-slows-reads.md) and [gave up too soon](a-busy-sweep-settles-no-revoke.md). With those mended, a lender that took over 0.5 s still gave the wrong answer |
| Only reads of keys on copies ask, and wait without limit | Right, but an outage of the default shard would stop all reads of Events behind the unified port, with no Revoke anywhere. Not built |
| Revoke all the same if a holder cannot be sealed | That holder then gives the wrong answer when it is back. Not built |
| **Seal first.** Kept | Reads cost nothing while no Revoke runs |

**A wrong guess.** We had ruled the seal out because it "misses a holder that the router does not serve, and a copy made meanwhile". A router can dial any shard, and a new copy lifts the owner's seal.

**Cost.** While a shard with a copy is down, that lease cannot be revoked, so its locks last until it expires. Such a Revoke used to time out and take effect.
A Revoke of a lease with copies takes three more commits and one more read. Puts used to lift a seal after 0.1 s, and now wait up to 1 s, or they would starve a Revoke with a slow holder.
A read of other keys did not wait, so its revision could be from before the deletion. That and five more faults of this fix are in [a later entry](seals-broke-other-things.md).

**Tests.** `TestAHolderThatIsCutFromItsHomeMissesNoRevoke`, `TestOnlyLinearizableReadsWaitForARevokeInDoubt`, `TestAReadOfItsKeySettlesACanceledRevoke` and `TestARevokeThatCannotReachAKeyIsNotApplied`.
The last replaces a test that expected the Revoke to finish in the background, as one step of the test of an event outage did too.
