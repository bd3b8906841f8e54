# A replica deleted its files on a disk that another program had filled

**Found by** an independent tester of [the fix that brought it](../a-way-back-for-every-follower.md). It was never released.

**Seen.** Root filled a follower's ext4. The lease replica deleted its log 20 s later, and the freed blocks went to root's 5%, so it stayed lost. The leader's machine then died, and the disk was cleared.
The lease shard stayed down with two of three replicas running, where fa530fa4 took writes within 5 s. A program that goes on writing did the same on any file system. No write was lost.

**Cause.** The room after deleting was taken to be what is free and the replica's files. But what is free stops at 0, and says nothing of who waits for more.

**Fix.** A replica stops writing at its reserve. So while half of that is left, nobody else is filling the disk, and its files count as room. They also count if they are over half of the disk.

"Never while nothing is free" was the tester's proposal. It would bring back the first bug, in which the lease log takes a small disk's last MiB. That is what the second condition is for.

**Left.** A program that keeps writing to a disk of which one replica has over half can still take the freed room. Writing the snapshot over the old files would close that.
So may another shard's replica: in one run of seven, a second tester saw a replica still lost 21 s after deleting, beside one that grew. That was not traced.
A leader sends a snapshot that cannot fit again every 0.6 s.

**Test.** `TestFilesAreNotDeletedForRoomThatAnotherWriterWouldTake`. Both of the tester's cases now hold, and so does the first bug's, in one run each.

**Cost.** A critical replica on a large full disk waits for an operator, as it did in fa530fa4.
