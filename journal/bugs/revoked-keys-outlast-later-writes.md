# A revoked lease's keys exist at a later write's revision

**Fixed** in cluster version 11, [by the first option in the table](../one-revision-for-a-leases-end.md). The fix below was version 10's. Also in 22ef8551. **Found by** an independent tester's model checker.

**How it shows.** A stripe has no quorum, a Revoke succeeds, and a put in another stripe follows. A list at that put's revision has the lease's keys in the first stripe. Reads of the present never do.

**Cause.** A stripe that was away got no revision, since watches of ranges might wait for it. So its keys went at a new revision when it returned.

**Fix.** One replica is enough to follow the ordering group's directives, and to give watchers the deletions. So a router marks a Revoke, or the end of a part, if every stripe commits or has a replica that reaches the shard's revision within 1 s.
The ordering group gives such an end its revision in every stripe. [A later fix](a-revoke-stopped-watches-beside-a-survivor.md) decides that for each stripe by itself. Entries without the mark, such as earlier builds', run as before.

## With no replica, no fix keeps the promises

The manual promises that with a stripe down, TTL leases go on and so do watches that have missed nothing. Say that every replica of a stripe is down, a Revoke succeeds, and a later put gets revision R, which such a watch delivers.
No live process knows the lease's keys in that stripe, so the watch has passed R without their deletions. A watch has no gap and goes in order, so those have revisions after R. The keys therefore exist at R.

| Option | What it breaks |
|---|---|
| Always delete at the Revoke's revision. **We built this first** | The keys were right in every case. But any Revoke then stopped all watches of ranges until the stripe returned, and `TestAStripeThatIsDownStopsOnlyItsKeys` failed |
| Refuse the Revoke | TTL leases would not go on, which `TestADeadStripeStopsNoRevoke` checks. Locks would last until their TTL |
| Hide the keys at R, and send their deletions later | A list at R and a watch up to R would disagree |
| Have the ordering group know each lease's keys | It would carry every Event, and the values too for `prev_kv` |

**An expiry** still waits for the stripe's return, survivor or not. The same argument holds with no replica. With one, the ordering group would have to hear from it, since no router takes part. That was not built.

**Tests.** `TestAStripesLastReplicaDeletesKeysAtTheRevokesRevision` fails without the fix. `TestNoRevisionAfterARevokeHasItsKeyInAStripeThatWasAway` shows the case with no replica.
`internal/replica/state/awayends_test.go` covers entries without the mark, and shows an expiry, and a Revoke before `finalize`.

**Cost.** While a stripe has no leader, a Revoke takes two more reads, and up to 1 s more. A router that was not connected to the shard's stripes connects to them for it.
If the survivor dies before routers have read the deletions, watches of ranges wait, as for any change that only dead replicas hold.

**Checked** by a reader who did not write it. The proof holds for a stripe with no replica, if the Revoke must succeed and the watch must go on. 22ef8551's manual promises both, and says that such keys go when the stripe returns.
The table lacks one option: the ordering group could know just which stripes have keys on a lease. Only a Revoke with keys in the dead stripe would then stop watches, so that narrows the first row's harm and does not end it.
Nothing is proved for an expiry beside a survivor, which is simply open. The fix also [missed a survivor that still led](a-revoke-overlooked-a-leader-with-no-quorum.md).
