# A spoilt sector crashed a leader

**Found by** an independent test of the fixes for disks.

**How it showed.** A leader read an old part of its log for a peer that was being rebuilt. It panicked and set its files aside, so two of three replicas had lost data.

**Cause.** The Raft library panics on any error of a read but ErrCompacted, and the damage also failed the log, though the state in memory was sound.

**Fix.** A failed read of applied entries is ErrCompacted to the library, which sends a snapshot. The log notes the segment, and the replica replaces it with a snapshot as it does a lost file.
EUCLEAN now counts as unreadable, like EIO; that has no test.

A failed read of entries that the replica has yet to apply was at first left to panic, since the process would only open its log again. But a directory that is removed during a replay
causes one, and so `TestAFullReplicaWhoseDirectoryIsRemovedIsRebuilt` failed now and then. The library now gets no entries and no error, and the Node leaves Raft with a last job that closes the replica.
Catching the panic was the first plan. It is not needed: the library takes an empty answer for a short one.

**Tests.** `TestALeaderWithASpoiltSectorKeepsItsDataWhileItRebuildsAPeer` and `TestANodeThatCannotReadWhatItMustApplyAsksToBeClosed`.

**Cost.** The old snapshot may be sent in vain until the new one is saved.
