# A slow backup filled a follower's memory

**Found by** an independent test of floods. A backup of 100 MB over 16 Mbit/s, beside 50 MB/s of updates, took a follower to 2,919 MiB on a machine of 2 GiB.

**Cause.** The backup's snapshot pins history. Only a reader that stopped for a minute was given up, and writes are judged by the leader's history alone.

**Fix.** A replica ends the copy once its history has grown past its ceiling by its share again, and logs why. The command tries the next replica.

**Rejected.** Having followers report their room: a backup would then get writes refused. Spooling to disk: it would add a shard's size of writes to a disk that leases share.

**Test.** `TestASlowBackupEndsBeforeItFillsAFollower`.

**Cost.** A backup fails if the shard makes more history meanwhile than a replica has room for. It needs a faster link, or one of the cluster's machines.
