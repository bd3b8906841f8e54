# An export put a lease in its predecessor's etcd

**Found by** an independent review. With `--override`, a lease had a key under that prefix. It was revoked in mid-export, and its ID was granted again.
The new lease had no key, so it belonged in the main etcd. The command exited 0, and only the override's etcd had it.

**Cause.** `wantedLeases` went by every etcd that had taken a key with that ID during the run.

**Fix.** It goes by the keys that each etcd has now, which the export counts already. So a lease lands where it would if the run had begun at the cutover.

**Test.** `TestALeaseGoesByTheKeysThatItHasAtTheCutover`, which fails without it.

**Cost.** A grant and a revoke for each lease that loses its last key in an override's etcd during the run.
