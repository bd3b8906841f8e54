# Did any test become weaker?

A reader who had not written them compared the 62 files of tests and test tools that had lost lines between 29af93a and 1b3e25a. The question was whether a limit, timing, workload, seed or
assertion had become weaker with no replacement as strict. No test file was deleted. Of the tests that are newer than 29af93a, only the changes that removed a check or a time were read.
The tests of `restart --together`, of replicas that differ, of `apply` and of seals were left to other readers.

## Restored

| Test | What was lost | Now |
|---|---|---|
| `TestReplaceAMachineThatComesBack` | Only the replaced machine's replicas woke before the checks, and no longer its supervisor | The supervisor wakes next, and must stop those replicas while writes go on |
| `TestNewLeadersLeaveTheReserveToQuietTenants` | Its bound on the flood went when a fix was undone, so the marker excused any growth | The first leader may give away a tenth of the reserve, and each new one a third. The fifth must leave a tenth. The budget is 80.7, 87.0, 92.1, 95.4 and 97.3% used |
| `TestADeniedClientKeepsNoKeyAlive` | It repeats a renewal until one is refused, so it passed with a router that checked every other one at random | `TestADeniedClientsFirstRenewalIsRefused` fails with that router. It excuses only the second after its start or a slow call, so on a starved machine it may judge none |
| `TestACriticalLogThatStartsInAFloodIsProtected` | It left out the first 10 s, where `TestPace` leaves out nothing | 3 s. With nothing left out, four of nine disks fail. The two of 20 MiB/s have waits of over 100 ms for 1.7 s, while the flood's first writes drain |
| `TestRecordCorpus`, which runs only on request | It read the lease shard from revision 1, though a critical shard keeps a minute of history | Its shards keep an hour, and its apiservers do not compact |

The new leaders' first bound, half of the reserve, cannot come back while that bug is open. The marked check is stricter than it.

## Changed, and as strict

| Files | Change |
|---|---|
| `faults/history`, `faults/workload`, `faultcheck` | Stricter: any read settles a write in doubt, with no second of grace, and a failed swap counts as a read. The second read, after that grace, had nothing left to show |
| `faults`: churn, comparisons, lone calls, machines, network | More cases. Two tests of earlier releases no longer need a flag. Ports are reserved |
| Both `sabotage.sh` | Patches follow the code. A write's deadline is now removed together with its tie to its client. `TestAWriteOfABusyConnectionNeverOutlivesItsDeadline` tests the deadline |
| `simulation` | More faults and checks, with as many seeds. New random draws give each seed another run |
| `etcdapi/outage_test.go` | A Revoke that cannot reach one key must now delete none, and its repeat must delete all |
| `operate/tls_test.go` | 16 writers for one. They renew their certificate, since a connection of a removed authority must now end, which is checked |
| `operate/upgrade_test.go` | Two real releases replace a build with a lowered protocol number. It is skipped without the repository's history, but not in CI |
| `operate`: formats, partitions, host | They work on copies of their data, and allow for a machine that is being renamed |
| `overload/deny_test.go` | It [needs the delete](a-test-that-counted-a-repeated-put.md), which it did not before |
| `migrate`, `harness` | Six clusters at a time. The first revision after an import is one higher, and is still checked exactly |
| `disk/pace_test.go` | The same bounds. A tie between two writers became two tests, one for each order |
| `fanout/shard_test.go` | Catch-up reads can be slowed, which makes the flood's test harder |
| `change`, `repair`, `host/reload_test.go` | Every old case is kept or restated, with many new ones |
| `admission`, `quota`, `session`, `shardclient`, `proposer`, `consensus`, `state`, `replica`, `rpc`, `shardapi`, `commands/migrate` | New signatures, fields and format numbers, with the same limits and seeds |
| `cmd/keyspace/imports_test.go` | It allows the imports of the new packages, and two more of `traffic` and `adminapi` |

Among the newer tests, the limit of `TestWritesGoOnWhenTheLeaderCannotHearItsRouters` went from 1 s to 4 s, and is 1 s again.
The test of a restore with a slow clock repeats one write until a router has moved the revisions on, as [that fix](bugs/restore-with-a-slow-clock.md) allows.
