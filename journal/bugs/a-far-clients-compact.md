# A far client's Compact took later history from other shards

**Found by** an independent test of this release's own fixes, one of which caused it.

**How it showed.** With a client 300 ms away, and gets of pods going on, 10 of 10 unified Compacts took pod revisions that were written up to 567 ms after the Compact's own.

**Cause.** The other shards are compacted by an age that is read once. [Tying every write to its client](untied-writes.md) tied these too, so they waited for the client's pings while the age stood still.

**Fix.** They follow from a Compact that has been applied, so they are no longer tied. A shard that is slow to take the write still moved the cut by that delay, [until later](a-late-shard-compacts-too-much.md).

**Cost.** A canceled Compact could then [reach another shard after a read](a-canceled-compact-goes-on.md). The fix for that ties these writes again, with a revision in place of the age.

**Test.** `TestAFarClientsCompactKeepsLaterHistoryOfOtherShards`.
