# A new directory's router serves by its own file's rules

Found by an independent test of access. After an applied `deny`, a machine starts with an empty directory and its founding file, while no other supervisor answers.
Its replica waits, but its router reads and writes denied keys until the file is confirmed. 29af93a does so too.

**Cause.** Only replicas wait for another machine to confirm the file.

**Tried, and taken back.** Holding routers back until the file is confirmed served no denied key in 3 of 3 runs, but failed `TestAWipedMachineThatCannotLearnServesNothingWrong`, which needs a router with an old map.
It also did nothing for a used directory that had missed the `apply`.

**Fix.** One rule for both. An `apply` of a denial succeeds only if most machines of every shard have its file, and a machine starts its routers only once most machines of any one shard have answered.
The two sets meet, so it has heard of the denial. A new directory is not counted, and a founding does not wait. Asking for most of all replicas was dropped on paper: dead machines of a large events shard would keep the leases' routers from starting.

**Tests.** `TestANewDirectoryLiftsNoDenial`, `TestAMachineThatHearsNoPeerAtItsStartLetsNoDeniedClientIn`. The test that needs an old map now starts its routers by hand, and checks all that it did.

**Cost.** A machine that starts while no shard has most of its supervisors runs no router, even if the replicas have outlived those. A silent machine delays the routers' start by 1 s.

**Limit.** Machines that were put back from copies, or that rebuilt from one stale peer after most disks were lost, answer as if they had missed nothing.
