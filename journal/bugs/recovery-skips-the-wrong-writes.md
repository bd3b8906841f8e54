# Recovering a stripe skipped an acknowledged write, or ran a skipped one

**Found by** an independent test of [exclusions](read-of-one-stripe-settles-no-other.md), which had brought both faults in.

**How it showed.** A follower of a stripe died, the stripe was excluded and returned, and its other two disks were lost. `recover` then used the follower.

| The disks were lost | Outcome |
|---|---|
| Before the stripe had logged the skip | An acknowledged write that the follower held was dropped, in 6 of 6 tries |
| After that | A skipped put overwrote the value that a get had shown since, in 3 of 3 |

**Cause.** The ordering group issued its queue again, and a directive leaves the queue once the stripe has logged it. A skip said only where it ends. So without the directive before it, it began
at the survivor's first unrun write. And once the skip itself had left, nothing told its entries from those that had run.

**Fix.** A stripe's ledger keeps where its last 1,024 skips began and ended. A survivor runs its writes up to each beginning, and skips from there. One that has missed
more skips than that runs the writes of the oldest, and drops none. Putting the beginning into the directive would have fixed only the first fault.

**Tests.** `TestAStripeThatWasBehindSkipsWhatWasSkippedAndNoMore`, of whose 20 cases 10 failed before, and `TestAnOrderingGroupKeepsOnlyItsLatestSkips`.

**Cost.** A record in snapshots of format 4. Up to 56 KiB for each stripe in the ordering group.
