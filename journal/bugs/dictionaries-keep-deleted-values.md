# Dictionaries kept parts of deleted values

**Fixed,** in three steps. A dictionary outlived the values that it was learned from, in memory, snapshots and later backups.

**Cause.** Besides text that several samples shared, the learner took whatever lay between two shared stretches, up to 256 bytes, to keep them on one diagonal.
That is exactly where a value has its own fields, such as a password in a ConfigMap.

**Fix.** Those bytes are now zeros, which keeps the distance. A byte stays only within 13 or more that other samples have too. Keeping every shared word of 8 bytes was rejected on paper: the set of words is a
bitmap, in which a full sample of random data makes up to a fifth of all words seem shared.

**Cost,** on a recorded corpus (`BenchmarkCorpus`): an event packs to 161 bytes, from 159, and a pod to 418, as before. No format changes.

**What that left.** Text that two live values shared is what a dictionary is for, and it stays after both are deleted. So does a byte or so at the edge of a field, and all of a dictionary that an earlier build learned.

**Two attempts,** each built on a copy of the packing package and kept off main. The dictionary was learned from 763 recorded pods, and the pods of a quarter of the namespaces were then taken as deleted. They had 153 image and
configuration digests that no other pod had, which stand in for secrets.

| Text must be in this many samples | Digests left in the dictionary | A pod packs to | An event packs to |
|---|--:|--:|--:|
| 2, as now | 14 | 441 B | 171 B |
| 4 | 9 | 525 B | 170 B |
| 8 | 7 | 671 B | 173 B |
| 32 | 0 | 1,045 B | 175 B |

1. **Ask for more samples.** It fails: what a Deployment's pods share is both what packs them and what must go with them. At 32 a budget holds under half as many pods, and a Deployment of 32 is kept all the same.
2. **Zero the text that no value copies.** One pass unpacks every value and marks what it takes. That left none of the 14, and all 3,284 values unpacked as before, so nothing need be packed again, as was first thought. The pass took 9 µs a pod on a busy machine.
   But a dictionary's ID is its hash, and routers cache by ID. So each value's header must get the new ID, and that part was built only for single values.
   - For backups it would take that pass before the first byte is sent, new IDs in the values as they are written, and the same for the entries that a stripe holds and has not run. A slip there spoils a backup, so it needs the restore and stripe suites behind it. It is the next thing to try.
   - For memory and snapshots, replicas would have to agree through the log on when to do it, rewrite every header beside readers that hold no lock, and repeat it after deletes.

**Tests.** `TestADictionaryKeepsNothingThatOneValueAloneSays`. `TestADictionaryKeepsNothingThatAFewValuesSay` showed the rest, as a known bug.

## Backups

The second attempt is now built for backups (`packing/trim.go`, `state/trim.go`). The replica first reads every version, and then writes each dictionary with zeros for the text that none takes, and each value with the new ID.
A dictionary that no value uses is left out. No format changes.

- **A stripe's held entries need no new IDs,** against the guess above. A restore takes a stripe's keys at the ordering group's revision, and runs none of them.
- **The command gives up after 15 s of silence,** which that pass could take in a large shard. So the replica sends a space each second, ahead of the summary.
- **Rejected, on paper: one pass, with the trimmed dictionaries at the end under their old IDs.** Two stripes, or two backups, would give one ID to different texts, and routers cache by ID.

**Cost.** With 50,000 made-up values of 5 KB, the pass took 1.1 µs a value in each of three runs, and writing them to nowhere took 0.13 to 0.22 µs. The machine was busy, so that is only indicative. Recorded pods took 9 µs above.
The replica keeps its history for that much longer.

**That left** the replicas' memory, snapshots and logs, for the reasons above. A snapshot cannot be trimmed alone, since the entries after it name the open dictionaries and may take any of their text.

**Tests.** `TestABackupKeepsNoTextOfDeletedValues`, `TestABackupHasOnlyTheTextThatItsValuesTake`, and the end of `TestPackingChangesNoAnswer`.

## Replicas and routers

[Sweeps](../sweeping-dictionaries.md) ended it, with no header rewritten. The known-bug test asked that the learner never take what two values share, which the first attempt above had shown to be the wrong fix.
Tests that the text goes after the values do have replaced it.
