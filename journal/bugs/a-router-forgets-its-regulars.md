# After a router's restart, nodes shared a flow with a flood

**Found by** our own review, and shown by an independent test of floods: 58% of renewals were refused for 6 s.

**Cause.** The table of regular keys was only in the router's memory.

**Fix.** The router writes the keys' hashes to its machine's `run/` in each second in which a key has joined, and reads them at its start. The hash is now a fixed one.
The file is not synced or checked: a wrong entry is a regular that never asks, and goes in five minutes.

A router that is new to its machine still knows nobody.

**Cost.** A write of up to 1 MiB a second while keys join.

**Test.** `TestRegularsOutliveTheirRouter`, of the table alone. The first case, which restarts a real router, failed before and passes now.
