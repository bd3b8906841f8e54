# `recover` with an old cluster file dropped the best log

Found by an independent test of the operator's tools. One of five replicas had been moved. Later the shard needed a recovery, which was given a machine's own file.
It said that the moved replica did not answer, and forced a stale log. The moved replica then set its files aside, and 400 of 800 acknowledged writes were lost.

**Cause.** It asked only the addresses in its file. So did `vouch`, which could not see a leader that had moved, `check`, which passed over a shard that had been split off,
and `cap`, which passed over new routers. A file can also be ahead: an interrupted `drain` saves all its moves in it before it makes them.

**Fix.** These four ask every supervisor for its file (`CheckPlaces`). They fail if the newest has a process that they need elsewhere, and is later than theirs, or that process answers there.
`cap` asks after it has told the routers that it knows. `backup`, `import`, `export` and `reopen` already compare the shards, and need each one's leader.

Going on by the newest file was rejected: it may be one that a restore has left behind, and a recovery cannot be undone.

**Test.** `TestRepairsRefuseAFileThatMisplacesAReplica`.

**Cost.** A machine that hangs delays these commands by 2 s. **Limit.** They cannot tell while every supervisor that knows of the change is silent, or is in no file that they can reach.
