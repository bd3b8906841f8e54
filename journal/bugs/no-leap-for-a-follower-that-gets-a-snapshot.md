# A leader offered no leap to a follower that it had only sent a snapshot

**Found by** `TestAFailoverAfterAMissedMove`, when an unrelated change moved its one seed. At the last release it fails with 12 of the first 30 seeds.

**How it showed.** The quorum needed a follower that had been away, and no write succeeded until a whole snapshot had reached it.

**Cause.** A leader offers a leap once it knows how far the follower's log reaches, which it learns from the answer to an append. If it was elected while the follower was away, and has since dropped the entry
at which it would probe, it sends a snapshot at once, and no append.

My first guess was that the test dropped the probe. It did, but mending that changed no seed's verdict. It only showed in one seed once the real cause was gone.

**Fix.** A follower that is being sent a snapshot counts as behind. A leap's safety does not depend on whom it is offered to.

**Test.** The same, with 30 seeds. 17 fail without the fix. It now lets an append through that the follower must refuse, and compares the follower's members with those that it leapt to, since the move goes on.
