# Healing waited for ever for a machine whose data disk had gone

**Found by** an independent tester. Healing chose an idle machine that had lost its data disk, and waited for it while a sound one stood by.

**Cause.** A machine's vitals told only of the replicas in the file that it runs. One that cannot take a new file had none, so it seemed sound.

**Fix.** Vitals have an optional field, `trouble`, for a file that cannot be taken or a disk that cannot be measured. Such a machine is no target. A replica or router that is wanted there, and does not run, moves on after `heal_after`.

**Cost.** Not measured. It adds no message.

**Tests.** `TestHealingPassesOverAMachineThatCannotTakeTheFile` and `TestHealingPassesOverAMachineWhoseDataDiskHasGone`.
