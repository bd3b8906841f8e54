# A continuous backup that could not save passed for well

**Found by** independent testers, and by reading.

**How it showed.** `verify` exited 0 and `status` said nothing, while the follower logged a warning a minute. By reading, the alert stayed quiet too if no first copy was ever finished, or after the clock had been set back.

**Cause.** Only the metric told of a stall, and it was set only from the stamp of a restorable segment.

**Fix.** A follower that has failed for 30 s leaves a note in the archive, and `verify` fails until a later moment can be restored. It always tells the replicas an age, by its clock, and `status` shows one of over a minute. The alert no longer ends by itself after a day. `verify` says when nothing has been added lately.

Rejected: exit after a long failure. One shard that is down would stop the backup of the others, and without a service manager an outage would end the backup for good. Also rejected: fail `verify` for any old archive, since that is what a restore is made from.

**Test.** `TestAnArchiveWhoseShardIsDown`, `TestStatusTellsOfAnArchiveThatIsBehind`. No test sets a clock back.

**Cost.** `verify` also exits 1 after an outage that the follower saw for 30 s, and says that earlier moments are unharmed. Earlier builds pass over the note.
