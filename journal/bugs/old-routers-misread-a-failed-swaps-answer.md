# In an upgrade, old routers misread the answer to a failed swap

**Found by** two independent testers, in upgrades under load, and by reading the changes since fa530fa4 for new frames. It was never released.

**Seen.** Once a shard without stripes had a new leader, every swap that failed its compare got `request timed out` through a router of fa530fa4: 600 of 600. That is each AlreadyExists and Conflict of an apiserver, for as long as the builds are mixed.

**Cause.** [The leader's own read](a-contended-swap-on-a-slow-network.md) changed a frame under cluster version 11. That was sound while 11 was unreleased, but fa530fa4 was released with 11 and without it. The tests of mixed builds used f84e26c8, which speaks 10 and so never saw the frame.

**Fix.** The stamp travels in a field that a success does not use, and that the old router ignores. That router reads again, as it always did.

A new cluster version is the usual way. It would have meant a new format on disk, and no way back after `finalize`, for a change that stores nothing.

**The same mistake elsewhere.** Two other things had changed under version 11. A router's complaint has a second field, and a flood's compaction a limit on memory. fa530fa4 ignores both, and neither touches the replicated state.

**Test.** `TestTheNewestReleaseRunsBesideThisBuildUnderLoad`, which fails without the fix. fa530fa4 is also in `harness.Releases` now, so its files and backups are opened too.

**Cost.** During the upgrade, a failed swap through an old router is read twice.
