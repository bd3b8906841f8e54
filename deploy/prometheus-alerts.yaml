# Each alert has an entry in docs/monitoring.md. The scrape job must be named keyspace.
# Nodes are declared dead after 40 s, so the alerts on leases do not wait.
groups:
  - name: keyspace
    interval: 5s
    rules:
      - alert: KeyspaceLeasesFailing
        expr: |
          sum(rate(keyspace_requests_total{level="critical", verb="put", outcome=~"refused|no_space|unavailable|unknown"}[30s]))
            > 0.001 * sum(rate(keyspace_requests_total{level="critical", verb="put"}[30s]))
        labels: {severity: page}
        annotations:
          summary: Over 0.1% of lease writes are failing
          runbook: docs/monitoring.md#keyspaceleasesfailing

      - alert: KeyspaceRenewalsStopped
        expr: |
          (sum(rate(keyspace_requests_total{level="critical", verb="put"}[20s])) or vector(0))
            < 0.5 * quantile_over_time(0.5, sum(rate(keyspace_requests_total{level="critical", verb="put"}[1m]))[1h:1m])
        for: 5s
        labels: {severity: page}
        annotations:
          summary: Under half of the usual lease writes are reaching the routers
          runbook: docs/monitoring.md#keyspacerenewalsstopped

      - alert: KeyspaceLeasesSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(keyspace_request_seconds_bucket{level="critical", kind="write"}[30s]))) > 0.1
        for: 45s # longer than one failover stays in the range
        labels: {severity: page}
        annotations:
          summary: The p99 of lease writes is over 100 ms
          runbook: docs/monitoring.md#keyspaceleasesslow

      - alert: KeyspaceShardNotCommitting
        expr: |
          max by (shard) (max_over_time(keyspace_replica_budget_bytes[1h]))
            unless max by (shard) (keyspace_replica_healthy * keyspace_replica_leader) == 1
        for: 10s
        labels: {severity: page}
        annotations:
          summary: "The shard {{ $labels.shard }} has no leader that commits"
          description: >-
            Run `keyspace status`. If replicas wait for a machine that stays off, and no disk was put back from a copy,
            `keyspace vouch --silent-machines-are-off --accept-data-loss` restarts every shard. If either is untrue, it can lose acknowledged writes.
          runbook: docs/monitoring.md#keyspaceshardnotcommitting

      - alert: KeyspaceProcessDown
        expr: up{job="keyspace"} == 0 or keyspace_replica_healthy == 0 or keyspace_router_sends_clients_away == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is down, cut off, or not applying its shard's log"
          runbook: docs/monitoring.md#keyspaceprocessdown

      - alert: KeyspaceNotHealing
        expr: sum(keyspace_healing{phase="stuck"}) > 0 or sum(keyspace_catalog_leader) == 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The cluster cannot replace what fails
          runbook: docs/monitoring.md#keyspacenothealing

      - alert: KeyspaceEndpointsMoved
        expr: max(keyspace_stand_in_routers) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Routers have left the endpoints that clients were given
          runbook: docs/monitoring.md#keyspaceendpointsmoved

      - alert: KeyspaceMachineSick
        expr: count by (peer_machine) (avg_over_time(keyspace_replica_finds_sick[1m]) > 0.5)
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The machine {{ $labels.peer_machine }} is much slower than its peers"
          runbook: docs/monitoring.md#keyspacemachinesick

      - alert: KeyspaceShedding
        expr: sum by (shard) (rate(keyspace_requests_total{outcome=~"refused|no_space"}[30s])) > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The shard {{ $labels.shard }} is refusing a flood"
          runbook: docs/monitoring.md#keyspaceshedding

      - alert: KeyspaceBudgetNearlyFull
        expr: max by (shard) (keyspace_replica_used_bytes / keyspace_replica_budget_bytes) > 0.7
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The shard {{ $labels.shard }} has used over 70% of its byte budget"
          runbook: docs/monitoring.md#keyspacebudgetnearlyfull

      - alert: KeyspaceReplicasDiffer
        expr: max by (shard) (max_over_time(keyspace_replica_differing[50m])) > 0 # a new leader compares within 45 minutes
        labels: {severity: page}
        annotations:
          summary: "The replicas of {{ $labels.shard }} do not hold the same keys"
          runbook: docs/monitoring.md#keyspacereplicasdiffer

      - alert: KeyspaceCertificateExpiring
        expr: min(keyspace_certificate_expiry_timestamp_seconds) - time() < 30 * 24 * 3600
        labels: {severity: ticket}
        annotations:
          summary: A machine's certificate expires within 30 days
          runbook: docs/monitoring.md#keyspacecertificateexpiring

      - alert: KeyspaceBackupOld
        expr: time() - max(keyspace_backup_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: No backup has been finished for over a day
          runbook: docs/monitoring.md#keyspacebackupold

      - alert: KeyspaceArchiveBehind
        expr: time() - max by (shard) (max_over_time(keyspace_replica_archived_timestamp_seconds[1d]) > 0) > 60
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: The continuous backup of {{ $labels.shard }} is {{ $value | humanizeDuration }} old
          runbook: docs/monitoring.md#keyspacearchivebehind
