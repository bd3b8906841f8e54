# A process with an old cluster file

**Problem.** After a split, a machine lost its disk and started from the file that it was installed with. Its router listed 0 keys of 100, and
wrote to the old shard. A split relied on restarting every router before it lifted its fence, and a router that starts later from an old file was not
in that argument. The only check was each replica's own file, for puts alone, and the old shard's replicas are not even restarted by a split.

## What the shard checks

| Option | Verdict |
|---|---|
| Leave the fence up for good | Covers keys and ranges, but not watches: a feed widens its ranges over keys that it does not own, so a right router's feed would be refused, or a wrong one's stay silent |
| A number that each split raises, in the state and in the router's greeting | A backup may be restored under a file that lists the same shards without their history. The counts then differ for one map, and agree for two |
| A hash of the map | Says that two differ, not which is later. Routers are restarted onto the new map before the old shard gives up its keys |
| **The ranges themselves.** A connection states those that its router takes the shard to own, and is served while the state has them all | Chosen. No order to keep, and one pointer comparison for each read and each batch of writes |

A router with an old map gets nothing from that shard, not even for keys that stayed: a wide range there would look whole. Its connection is closed
and not answered, since an earlier attempt of a write may have run, and a refusal would deny that.

The order at the end of a split is what makes this safe with no check in the apply loop: narrow, delete, lift the fence. A write that passed the check before
the narrowing is queued before the lifting, and meets the fence. A read is checked after it is built, so none that saw a deletion gets out.
The fence used to go first, which left a killed purge with no trace; now it marks an unfinished split for `status`, `export` and the next split. That one also
looks for the keys themselves, which an older build may have left.

A state gets its first ranges from its first leader's file, so old data needs no conversion.

## Learning the file

Taking the newest file that any peer has was the first idea. But after a restore, one machine of the old cluster can return with a higher generation, and
would have made the others move replicas. Taking the commonest lets ten wiped router machines outvote three stores. So a file counts once half of its own machines with replicas run it.

Learning must not jump the queue of a move: a replica starts at a new place only when its peers all refuse the old one. The same check that `apply` makes guards that.
Nor may a machine found a shard that it hears of late. It did, when a file was pushed to it in the middle of a split, and that replica would have voted as if it had lost nothing.

Asking stops once a majority has answered. Asking for ever would restart processes in the middle of a rolling change.

A restore has no peers to ask, so it takes the backup's own layout if that is a later generation of the same cluster, and keeps that generation so that a machine wiped afterwards can learn it.

Commands took the newest file that any machine had. A machine that returns from before a restore can have one with a shard that the restored cluster lacks, and a `split` would
have spread it. They now refuse when most stores work by an older file, and the newest would move a voting replica or hand keys to a shard that they lack.
The first version went by the gap in generations alone, and failed the test of interrupted changes: each attempt raises the generation of the first machine that it tells.
 Having a restore jump the generation was the tidier cure, but every operator's own file would then be refused afterwards.
