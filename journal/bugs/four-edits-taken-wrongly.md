# Four edits were taken wrongly

**Found by** an independent test of changes.

| Edit | What happened | Fix | Test |
|---|---|---|---|
| Another `etcd_prefix` | It passed if no shard's prefixes depended on it | Refused | `TestTheEtcdPrefixCannotChange` |
| `drain` of a YAML anchor | Machines that merge it were drained too | The anchor moves to a copy first. `replace-machine` of it, which broke the file, does the same | `TestAnEditOfAnAnchorLeavesOtherMachinesAlone` |
| A renamed machine | It could not start in its directory | It is known by its supervisor's address | `TestARenamedMachineKeepsItsDirectory` |
| `replace-machine` of an unknown name | It exited 0 in silence | Refused if the cluster was never changed. Otherwise it may be a rerun, so it says that nothing is replaced and goes on | `TestNothingNamesAMachineThatHasLeft` |
