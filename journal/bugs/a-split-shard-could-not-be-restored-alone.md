# A shard that was split since the backup could not be restored alone

**Found by** an earlier independent test, and listed as a known issue.

**How it showed.** The restore of one machine beside a running cluster failed with "the backup has no shard".

**Cause.** In the backup, the machine's shard has keys that are now another's, and the restore refused rather than hold them twice.

**Fix.** While most other machines run the same file, the shard is rebuilt without the keys that shards which the backup lacks now own. A machine that has the only replica of such a new shard is still refused, since the backup has no such shard.

**Test.** `TestAMachineIsRestoredAfterASplit`.

**Cost.** Such a restore holds the shard in memory.
