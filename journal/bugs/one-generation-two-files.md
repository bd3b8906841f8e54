# One generation named two files

**Found by** an independent test of the operator's tools. A machine was restarted with an edited file, as the manual says for a new address, and `apply` then left it at generation 2 and the others at 1.
It was down for the next change, which was numbered 2 again, so it never learnt that. After a `deny` it served the denied client, as in the last release too.
After a `move-replica` it ran the old replica, a machine with a new disk took its file, and two crashes lost 200 of 620 acknowledged writes.

**Cause.** A step skipped the machines that had its layout at the present generation, and raised the generation for the rest. `apply` takes two steps, so the two groups leapfrogged.
A new number was one above the highest that answered, which an interrupted `apply` or `split` could also have given to a machine that was now silent. And machines compared only numbers.

**Fix.**

- A step that raises the generation gives it to every machine that answers.
- Before any machine gets a file, the machines with replicas that answer note its number durably. The next number is above that, and above the operator's file's. Machines also note any later generation that a peer shows them.
- A machine backs a file for a learner only if its own has the same shards and places.
- An earlier release may have left two such files. A machine gives way if most of its own file's machines with replicas run one other file of its generation, with other places or a further denial.

Dropped on paper: numbering above the operator's file alone, since `split` has none and the operator may take another copy. Comparing whole files, since a machine may be started with an edit.

**Tests.** `TestApplyLeavesAllMachinesAtOneGeneration`, `TestTheGenerationOfAnInterruptedCommandIsNotUsedAgain`, `TestAMachineWithAnotherFileOfTheSameGenerationIsOutvoted`.

**Cost.** Each step has one more round of requests, with a write on each machine that holds replicas. Generations may have gaps.

**Limits**, by reading. Where an earlier release has left two files, the odd machine keeps its own until most of the others answer, and until an `apply` if the files differ only in settings or it has the further denial.
Where one has left a machine a generation ahead, a new disk on another of three waits for an `apply`.
