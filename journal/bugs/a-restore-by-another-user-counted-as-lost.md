# A restore by another user counted as lost data

**Found by** an independent tester.

**How it showed.** The cluster ran as its own user. The operator restored it as root, stopped that, and started the service. Every shard stayed down with "3 of 3 replicas have lost data".

**Cause.** A restore removes only its own user's witness. The service found the one from before, whose write number was past the restored log's, and took that log for an old copy.

**Fix.** A witness also names the history that it saw. It says nothing about a log of a later restore or another founding, which its peers then prove as after a reboot.

**Test.** `TestAWitnessDoesNotCallALaterHistoryLost`.

**Cost.** The witness grows from 17 to 33 bytes. Builds read each other's.
