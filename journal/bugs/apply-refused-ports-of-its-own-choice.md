# `apply` refused edits for a clash of ports that it had chosen itself

**Found by** three independent testers. After healing, an edit of `stripes` alone got "need the same port". So did one edit of both `stripes` and `replicas`, with no fault.
A higher `replicas` could get "are both on", and after healing during a change, the command could not save the file.

**Cause.** What a file leaves open was placed by that file alone. Healing's moves, and the stripes that the file drops, were put in afterwards.

**Fix.** `PlanBeside` takes in healing's moves first, and keeps new entries off the running cluster's ports. The file is saved in the same way.
That left one clash, which the test found: new stripes took the ports of replicas that the outgoing ones were to gain. Those now get their ports last.

**A mistake.** The first fix also gave a new port to a replica that was leaving its own. A `drain` that was killed before it saved the file then came to another target when repeated, and was refused. `TestAnInterruptedChangeGoesOn` caught that, and `TestAReplicaThatIsLeavingKeepsItsEntry` now does so every time.

**Cost.** A few more readings of the file for each command. Not measured.

**Tests.** `TestAnEditOfCountsClashesWithNothingThatRuns` and `TestAFileIsSavedThoughHealingRanDuringItsChange`.
