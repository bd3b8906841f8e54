# On the unified port, TimeToLive gave a lease with only some of its keys

**Found by** reading, after [the same bug on stripes](a-striped-lease-lists-some-keys.md).

**How it showed.** Beside 19 of 20 Revokes of a lease with keys in four shards, a reader got 599 s and two or three keys, or an ended lease that still had a key.

**Cause.** The lease's own shard is asked first, and then each shard with a copy. A copy that had ended meanwhile, or was no longer on record, counted as having no keys. The copies of an ended lease were listed too.

**Fix.** A lease ends before its copies, so its shard is asked again at the end. An ended lease has no keys. If a copy on record is missing, the whole read is made again, up to three times, since the ID may have been granted again.
The check of a Revoke's rights reads as before: it must see the keys of an ended lease too.

**Cost.** One more linearizable read of the default shard for each TimeToLive with keys on the unified port.

**What is left.** By reading, and not seen: the lists are of different moments within the call. They can mix writes that overlap it. They also [mixed two grants](a-lease-lists-two-grants.md).

**Test.** `TestLeasesOnTheUnifiedPort`, "beside a revoke".
