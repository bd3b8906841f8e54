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

## The last four

Prometheus 2.42 scraped three TLS machines on loopback, with the shipped rules unchanged and the configuration cut from the manual. One run each.

| Alert | Cause | Fired |
|---|---|---|
| ReplicasDiffer | One replica was founded with another value, and `keyspace check` was run | Within 12 s, though the replica had been rebuilt by then |
| CertificateExpiring | One machine was given a certificate for 20 days, with no restart | Within 20 s |
| MachineSick | One lease replica's syncs took 1 s longer | Pending after 50 s, and firing when we looked 3 minutes later. It named the machine |
| BackupOld | No backup was ever taken | After its hour of waiting. It cleared within 15 s of a backup |
