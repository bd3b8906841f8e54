# A failed restore started half done

**Found by** an independent tester.

**How it showed.** One file of the backup was cut short, and the restore exited 1. A plain start then served the shards that were finished, and the restore could not be repeated.

**Cause.** A plain start ignored the mark of a founding, and removed it. `keyspace up` had the same fault in another form: it threw the half restore away, and founded an empty cluster.

**Fix.** The mark says whether it is a restore's. While it stands only a restore may start, or after `--init` also that. So that a service never needs a start by hand, a backup in the folder `restore` of a new directory stands for the flag.

**Test.** `TestARestoreThatFailedMustBeRepeated`, `TestARestoreWithAFixedCommandLine`.

**Cost.** None in service.
