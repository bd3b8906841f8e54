# An export gave a lock two holders

Found by an independent test of clients. A lock had a holder and a waiter. After the cutover both sessions lived on in etcd, and the waiter's repeated `Lock` succeeded.

**Cause.** A lock belongs to the key that was created first, and clientv3 takes a tie for a win. etcd's API cannot set a revision, and the export wrote keys in batches, in the order of their names.
A key that was deleted and put again with the same value also kept its old turn, since only values and leases are compared.

**Fix.** The export notes the create revision of each key that ends in a slash and its own lease's ID, as those of clientv3 and of the Lock and Election services do.
Before the freeze, and again in it for the lines that have gained a key, it reads their order in etcd. From the first key that is out of turn, it creates them again, one to a revision.
A lock also waits for the keys of longer names, so those are one line.

An import, a split and a restore keep every create revision, so they do not have the mistake.

**Test.** `TestLocksKeepTheirOrderThereAndBack`, with nested names, stripes, a rerun, and lines that change during the cutover. It checks the import too.

**Cost.** A read of each key in a line of two or more, and one write after another for each that is out of turn. Lines are mended side by side.

**Rejected.** Ordering every leased key: all Events have leases, and each would take a commit of etcd to itself. Revoking the leases: a holder would lose its lock before its TTL.

**Since.** That left out every lock and queue that names its keys otherwise. [Ordering all keys](an-export-loses-the-order-of-keys.md) has taken its place.
