# One Txn stopped the lease shard, and again at replay

**Found by** an independent test of odd input. A Txn with 960 value compares of a range of 25 MB, and a put, held every replica's applier for 24 to 31 s.

**Cause.** The bound on a write's work counted keys, and each compare unpacks each value.

**Fix.** A write may compare or sort by 32 MiB of unpacked values. The state counts them from their stored sizes, before it unpacks any.
Each log entry now states its limits, and one without them runs as it always did, so old logs replay alike.

**Rejected.** A check before the log alone: the writes just ahead can change the values. Deciding `=` and `!=` by length: `<`, `>` and equal lengths would cost as before.

**Tests.** `TestAWriteRunsWithinTheLimitsOfItsEntry`, `TestOneWriteCannotHoldUpTheLeaseShard`.

**Cost.** Such a Txn is refused. An entry is 5 to 8 bytes longer, in a format that older programs do not read. One that is already in an old log is as slow to replay as it was.
