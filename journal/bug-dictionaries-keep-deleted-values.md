# Dictionaries kept parts of deleted values

A known limit, now partly fixed. A dictionary outlives the values that it was learned from, in memory, snapshots and later backups.

**Cause.** Besides text that several samples shared, the learner took whatever lay between two shared stretches, up to 256 bytes, to keep them on one diagonal.
That is exactly where a value has its own fields, such as a password in a ConfigMap.

**Fix.** Those bytes are now zeros, which keeps the distance. A byte stays only within 13 or more that other samples have too. Keeping every shared word of 8 bytes was rejected on paper: the set of words is a
bitmap, in which a full sample of random data makes up to a fifth of all words seem shared.

**Cost,** on a recorded corpus (`BenchmarkCorpus`): an event packs to 161 bytes, from 159, and a pod to 418, as before. No format changes.

**Still open.** Text that two live values shared is what a dictionary is for, and it stays after both are deleted. So does a byte or so at the edge of a field, and all of a dictionary that an earlier build learned. To end that, a shard
would have to learn which dictionary text has lost its last source, repack every value that uses that dictionary, through the log, and close it even if it is among the newest four. That is a rewrite of the whole shard for one delete, and was not built.

**Tests.** `TestADictionaryKeepsNothingThatOneValueAloneSays`. `TestADictionaryKeepsNothingThatAFewValuesSay` shows the rest, as a known bug.
