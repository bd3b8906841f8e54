# `recover` runs a deposed leader's expiry

**Open.** **Found by** reading, and then shown with the real programs.

**How it shows.** Both followers were killed 0.25 s before a lease of 20 s was due, and the leader 3 s later. The followers came back and confirmed a keep-alive. They were then lost, and the shard was recovered from the old leader.
The lease's key was gone 2.8 s after that keep-alive, and the command named it as in doubt. With 0.5, 0.75 and 1 s in place of 0.25 s, the key stayed.

**Cause.** An expiry is no command. It follows from an entry's clock, and every entry of the chosen log runs. That log is the same as if its end had been committed.

| Option, none of them built | Why not |
|---|---|
| Run the unsure entries at the last sure clock | A later entry may have an acknowledged create that succeeded only because the key had expired. It would now fail, and an acknowledged write of the chosen log would be lost |
| Bring the lease and its keys back in the new epoch | It has the same conflict, and needs a new cluster version and a memory of ended leases |
| Drop unsure entries at the log's end that have no command | It is sound, and would cover the case above. It helps only a shard that is idle as its leader is cut off, and must cut the log as it is forced. It is the one to try next |

The keep-alive is one of the writes that only the missing replicas held. Its client hears at its next one that the lease has ended.

**Test.** `TestARecoveryEndsNoLeaseByAnExpiryThatIsUnsure`, as an expected failure. The real case depends on timing, and is not in CI.
