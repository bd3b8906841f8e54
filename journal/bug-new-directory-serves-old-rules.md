# A new directory's router serves by its own file's rules

Still open. Found by an independent test of access. After an applied `deny`, a machine starts with an empty directory and its founding file, while no other supervisor answers.
Its replica waits, but its router reads and writes denied keys until the file is confirmed. 29af93a does so too.

**Cause.** Only replicas wait for another machine to confirm the file.

**Tried, and taken back.** With routers held back too, in `startMissing` and `findProcess`, no denied key was served in 3 of 3 runs. But such a router serves on purpose:
`TestAWipedMachineThatCannotLearnServesNothingWrong` requires it, and failed. That test also checks that a router with an old map gives no wrong answer, and would need another way to get one.

**Test.** `TestANewDirectoryLiftsNoDenial` shows it, as a known bug, and checks that the denial arrives once a supervisor answers.
