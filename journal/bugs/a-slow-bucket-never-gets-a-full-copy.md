# Behind a slow link to its bucket, the continuous backup never got a full copy

**Found by** an independent tester, in four runs of four.

**Seen.** An idle shard of 40 MB was archived over 8 Mbit/s, which carries it in 42 s. Every try ended with "it has stopped sending", for each sound replica in turn. After 170 s and 153 MB the shard could not be restored at all. Three such shards failed at 20 Mbit/s.

**Cause.** A replica has 15 s for each 256 KiB, and that timer also ran while the write to the storage blocked. A bucket takes nothing while it uploads a part of 16 MiB.

**Fix.** The timer runs only while the replica is awaited, as the one for a shard's changes already did. The tester's case could then be restored after 45 s.

**Left.** A replica gives up on a reader that takes nothing for a minute, so each group needs 2.3 Mbit/s, where it needed 9. The manual now says so.

**Test.** `TestOnlyASlowReplicaCountsAsSilentAndNoSlowStorage`. **Cost.** One more copy of each byte in memory.
