# The alerts, seen to fire

The test in `conformance/overload` checks that every metric, label and value in the dashboard and alerts is exported. It does not evaluate
them, so we did that once with Prometheus 2.42, set up from the text of `docs/monitoring.md`, during a small drill with an event budget of 16 MiB.

| State | Firing |
|---|---|
| The first 25 s | Nothing |
| Lease replicas frozen for 180 ms of every second, for 75 s | LeasesSlow, Shedding, BudgetNearlyFull |
| Then all frozen for 38 s, and a node replica for over two minutes | LeasesFailing, ShardNotCommitting, ProcessDown, Shedding, BudgetNearlyFull |
| 45 s after the drill | BudgetNearlyFull, rightly |

All 20 dashboard queries returned series. The dashboard has not been opened in Grafana, which we did not have. The budget's metric was
renamed afterwards, when it began to count each key's overhead.

## Renewals that stop

When apiservers lose their endpoints nothing fails at the store, so no alert fired for 3.5 minutes. The new one compares the rate with the last hour's median, and counts a
missing series as zero, since moved routers start with none. With Prometheus and 500 nodes renewing for three minutes, it fired between 16 and 21 s after the clients were paused.
BackupOld was pending until a backup, and then cleared. ReplicasDiffer and CertificateExpiring evaluated without error, and were not made to fire.
