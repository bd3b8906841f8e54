# A shard of one replica could not be recovered

Found by an independent test of the operator's tools. When the only replica of a shard lost its disk, `recover`, `vouch`, `--init` and `backup` all refused. Only a restore of every shard was left.

**Cause.** A recovery chose among logs, and there was none.

**Fix.** `recover --accept-data-loss` has that replica found its log again, as a restore of an empty backup would. The epoch is the time, or above every other shard's if that is more.
The replica refuses if it holds an entry or its own file gives it a peer.

A try with stripes showed a second dead end. Recovering an ordering group makes each stripe's leader stand down by ignoring its peers, and a lone one has none. It now resigns, and waits to be forced.

**Test.** `TestRecoverBeginsALoneReplicasLostShardEmpty` and `TestRecoverOfALoneOrderingReplicaKeepsTheKeys`.
