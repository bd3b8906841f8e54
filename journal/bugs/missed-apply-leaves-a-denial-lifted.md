# A machine that missed an apply kept a denial lifted

Found by an independent test of access. A machine's own file had lifted a `deny`, and the machine was paused during the `apply` that put the cluster's rules back. It learnt the new generation, and still let the client in.

**Cause.** An edit lost its right to lift only if the cluster's rules had changed, or if `apply` reached the machine.

**Fix.** It also loses it when the machine learns a file from other machines. Recording the last `apply` in the file would be exact, but changes the file's format, and was not built.
An `apply` that changed nothing left an absent machine nothing to learn. It now makes a new generation if the file denies anything and a machine does not answer.

**Test.** `TestAMissedApplyRestoresALiftedDenial`.

**Cost.** A missed split brings the cluster's denials back too.
