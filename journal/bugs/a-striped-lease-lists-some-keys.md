# On stripes, TimeToLive gave a live lease with only some of its keys

**Found by** an independent check of clients' records.

**How it showed.** Beside a Revoke, TimeToLive gave 599 s and 8 of 12 keys, or none: in 32 of 60 Revokes.

**Cause.** The ordering group is asked first, and then each stripe. A stripe that had ended the lease meanwhile said so, and was taken to have no keys.

**Fix.** If a stripe lacks the lease, the whole read is made again, up to three times. The ordering group then says that the lease has ended, or that its ID
was granted again. The same case now gives 0 of 60.

**Not chosen.** Answering that the lease has ended if any stripe lacks it. That would call a live lease ended if it ever failed to reach a stripe.

**What is left.** Nothing known. The stripes' lists were still [of different revisions](a-striped-lease-lists-keys-it-never-had.md), and [mixed two grants](a-lease-lists-two-grants.md).

**Test.** `TestALeaseIsListedWholeOrAsEnded`.
