# A replica that returned to its first directory voted without its later writes

**Found by** an independent test of changes to a cluster.

**How it showed.** A machine ran for a while with a wrong `--dir`, and went back with no reboot. With one peer down, 500 of 605 acknowledged writes were gone.

**Cause.** A witness is named by its directory, so the first one's never saw what the replica acknowledged from the second.

**Fix.** A note in `/dev/shm`, named by the replica and its address, says which witness it last used. When that changes, both witnesses stop calling their logs proven.
They keep their last write, so they still catch an old copy. The note is written once the address is bound, so a second start that fails costs the running replica nothing.

One witness for all of a replica's directories would not do: a start of every machine from a wrong directory would mark every true log as lost.

**Tests.** `TestAReplicaThatReturnsToItsFirstDirectoryWaitsForTheWritesThatItLacks`, `TestAWitnessStopsVouchingOnceItsReplicaHasRunFromAnotherDirectory`.

**Cost.** A change of directory counts as a reboot.
