# Watches waited though a stripe's last replica had their changes

**Found by** an independent test of stripes, as a lead: with values of 1 MiB, watches stalled in 1 of 6 losses of a stripe's quorum. That this was the cause is not shown.

**Cause.** A follower takes entries from its own log when a directive proves them committed. It read at most 2 MiB, and gave up if the directive's last entry was not among them.

**Fix.** It checks the last entry first, which proves all before it, and then takes them in steps.

**Test.** `TestASurvivorHoldsAllThatADirectiveProves` in `internal/replica/state`.

**Cost.** None known.
