# A repeated `drain` lifted a denial

Found by an independent test of the operator's tools. A `deny` was saved in the machines' own files, and a `drain` that had made its last move was run again. It lifted the rule everywhere, and exited 0.

**Cause.** `checkDenials` took a layout that was already as wanted for an `apply` of rules alone.

**Fix.** A command that moves processes is refused then, as its first run would have been.

**Test.** `TestAMoveWithNothingToDoLiftsNoDenial`.
