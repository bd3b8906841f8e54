# A removed machine stayed a peer

**Found by** a reading of the manual's limits. After `replace-machine`, the old machine's key could still read and write every key, open links to replicas and administer, for up to two years.

**Cause.** The role came from the certificate alone.

**Fix.** A command that drops a machine adds its name to the heritage, which machines already pass to each other and to new ones. Each supervisor writes those names, less the ones in its file, to
`removed-machines`. The loop that reloads certificates reads that too, takes such a peer for a monitor, and ends its connections. It may still get `/cluster` and `/status`, or a machine that returns would never learn to stop.

| Other way | Why not |
|---|---|
| Admit only names that are in the file | A new machine asks the others before it is in their file, and one that was down must hear from machines that it does not know |
| A `removed` list in the cluster file | An earlier build's supervisor refuses an unknown setting, and an edit could lose the list |
| Refuse any certificate with that common name | An operator's own certificates need not be named after their machines, so a sound member could be shut out. Only those with the peer's unit count, and never the process's own name |

**Left.** It goes by name, so it misses a machine that an earlier release dropped, one whose name or supervisor's address another has taken, and certificates with other subjects.
A supervisor or command that dials a member's address still takes a removed machine's certificate from whoever answers there: supervisors must be able to tell a shard's first machine of its growth.

**Tests.** `TestARemovedMachineIsShutOut`, and `TestARemovedMachineIsOnlyAMonitor`.

It caused [three more bugs](a-removal-shuts-out-members.md).
