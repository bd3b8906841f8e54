# A file that could not be read was never rebuilt

**Found by** an independent test of disks.

**How it showed.** A segment gave EIO, as a bad sector does. The replica tried it twice a second for ever.

**Cause.** Every error of the system was taken for one that passes.

**Fix.** A file is damaged once it has been unreadable for 10 s, a new file can be written and read, and a peer says that it leads and commits. The last condition is the safe one:
a fault that all disks share, such as one of their storage network, must not make every replica give up its log.

**Test.** `TestAnUnreadableFileIsGivenUpOnlyWhileAMajorityHoldsTheData`.

**Cost.** None. A shard of one replica still waits for its disk.
