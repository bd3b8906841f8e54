# After a recovery, a live lease was "not found" in another shard for ten minutes

**Found by** our own reading, when copies of leases were built. It was left as harmless.

**How it showed.** A recovery of the default shard lost a Revoke, so the lease lived again. A put that named it in a shard whose copy had ended got `lease not found`.

**Cause.** A holder refuses a copy that it has ended, for ten minutes, so that a late adoption cannot revive it. It knows a copy by ID and serial, and the revived lease had both.

**Fix.** When the holder refuses, the router shares the lease again and names the serial that is spent. If the lease lives, the lender gives that shard's copy a new
serial. If it does not, the answer was right. Old entries name no serial, so they replay as they ran.

**Not chosen.** Having the holder forget that the copy ended. That order could itself arrive late, and let in the adoption that the memory is there to stop.

**Cost.** One more write when a put races with its lease's end.

**Test.** `TestALeaseThatARecoveryBringsBackWorksInEveryShard`.
