# A large range delete on stripes deleted its keys and then timed out

**Found by** the authors of stripes. The manual admitted it.

**How it showed.** With over 128 MiB of `prev_kv`, a plain shard refuses the delete. A striped one deleted the keys and answered `request timed out`.

**Cause.** The router read the deleted values only after the ordering group had given the delete its revision.

**Fix.** It first has every stripe measure the range, and refuses if the sum is too large. Puts that land between the two steps can take the
reply past 128 MiB. It is then sent anyway, up to 1 GiB. Past that the call would still time out, which takes 900 MiB of puts between the steps.

**Test.** `TestAStripedShardHasOneLimitForAReply` in `conformance/etcdapi`.

**Cost.** One more round trip and a scan of the keys, for a range delete with `prev_kv`. A new read in the protocol.
