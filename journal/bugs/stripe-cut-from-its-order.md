# A stripe that was cut from its ordering group kept its leader, and looked healthy

**Found by** an independent test of stripes.

**How it showed.** One machine lost its links to the ordering group only. Its stripe's puts and all lists failed for as long as that lasted, and `status` said `healthy`.

**Cause.** Health counted entries that are held, not run, and the leader only repeated its report.

**Fix.** A replica that has not seen a healthy ordering group for 2 s (1 s for a follower) counts as one that routers cannot reach, so the existing policy moves leadership and keeps it away.
If all are cut off, it stays. `status` names a stripe whose leader has run nothing for 2 s, which includes one that the ordering group has disowned.
The replica's own health was left alone: `recover` and the choice of a watch's source go by it, and must not take an outage of the ordering group for the loss of a stripe.

**Test.** `TestAStripeIsCutFromItsOrderingGroup` in `conformance/faults`.

**Cost.** None known.
