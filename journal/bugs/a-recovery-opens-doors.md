# After a recovery, a denied Secret was served, and a removed machine's key worked

**Found by** an independent tester.

| How it showed | Cause | Fix |
|---|---|---|
| `recover --shard`, given a file with a later denial, served the Secret | It compared only the layouts | It refuses a copy that lacks a denial or a removal of a later file, and names `recover --catalog` |
| With supervisors of the last release, `recover --catalog` lost the denial too | They ignore the request's body, and the second step that had kept denials was gone | The command reads the result, and applies the rules that it lacks. I first sent only the rules, which that release takes for an empty request. It fails if a removed machine is not shut out |
| An unrelated `apply` let a removed machine in | The recovered file still listed it, and `apply` readmitted every machine that was listed | Only adding a machine readmits it. Nor does a listed one get in by presenting its own certificate, which I found by reading |

A run of the tests showed one more: `recover --catalog` failed with "the file has no settings" if a voter had accepted a later revision, or another machine had a later copy. It read files from brief answers, which have none, and now fetches those copies whole.
`TestAShardOfThreeThatLosesTwoDisksInAMoveIsRecovered` shows that only in some runs.

**Tests.** `TestARecoveryServesNothingThatTheCallersFileDenies`, `TestAnEditReadmitsNoRemovedMachineThatARecoveredCatalogLists`. Only the tester's script checks the mixed builds, and nothing checks the machine's own certificate.

**Cost.** Not measured.
