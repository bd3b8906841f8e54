# `recover` preferred one stale log to three restored ones

**Found by** an independent tester.

**How it showed.** Three of five replicas were restored, one machine was dead, and one ran with its old directory. `recover` took the old log, without asking for `--from`. The shard had 2 of the backup's 10 keys.

**Cause.** A restored log ends at the founding index until its shard has had a leader. `rivals` passed over all such logs as empty. It would also have chosen between two backups.

**Fix.** A replica's status names the backup that it was founded from. A restored log is a rival of any log of another history, and of any founder with another origin.
Histories alone would not do: machines that restore one backup each take their own epoch until all have met.

**Test.** `TestRecoverDoesNotChooseBetweenARestoreAndOtherData`.

**Cost.** One more field in a replica's status.
