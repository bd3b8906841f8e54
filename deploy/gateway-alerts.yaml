# Each alert has a row in docs/gateway.md. The scrape job must be named keyspace-gateway.
# A rate needs two scrapes in its range. The ranges of 150 s serve a job that is scraped as seldom as once a minute.
groups:
  - name: keyspace-gateway
    interval: 5s
    rules:
      - alert: KeyspaceGatewayLeasesFailing
        expr: |
          sum(rate(keyspace_gateway_requests_total{kind="lease", outcome=~"shed|no_room|unsent|lost|failed"}[30s])
            or rate(keyspace_gateway_requests_total{kind="lease", outcome=~"shed|no_room|unsent|lost|failed"}[150s]))
          > 0.001 * sum(rate(keyspace_gateway_requests_total{kind="lease"}[30s])
            or rate(keyspace_gateway_requests_total{kind="lease"}[150s]))
        for: 0s
        labels: {severity: page}
        annotations:
          summary: "Over 0.1% of the nodes' Lease requests get no answer"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayLeasesSlow
        expr: |
          histogram_quantile(0.99, sum by (le) (rate(keyspace_gateway_request_seconds_bucket{kind="lease"}[30s])
            or rate(keyspace_gateway_request_seconds_bucket{kind="lease"}[150s]))) > 0.1
        for: 45s
        labels: {severity: page}
        annotations:
          summary: "The p99 of the nodes' Lease requests is over 100 ms"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayDown
        expr: |
          up{job="keyspace-gateway"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} does not answer"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayLacksAPIServer
        expr: |
          keyspace_gateway_apiserver_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} cannot use {{ $labels.apiserver }}"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayShedding
        expr: |
          sum(rate(keyspace_gateway_requests_total{kind="event", outcome="shed"}[1m])
            or rate(keyspace_gateway_requests_total{kind="event", outcome="shed"}[150s])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateways are refusing Events"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayNotDirect
        expr: |
          keyspace_gateway_direct{write=~"create events|patch events|update leases"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} may not {{ $labels.write }} itself, so it forwards them"
          runbook: docs/gateway.md#monitoring

      # A role may leave a resource out, such as Secrets. One that allows none is a mistake.
      - alert: KeyspaceGatewayNotServing
        expr: |
          keyspace_gateway_feeds{state="broken"} > 0
          or (keyspace_gateway_feeds{state="forbidden"} > 0 unless ignoring (state) keyspace_gateway_feeds{state="open"} > 0)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} forwards watches that it should serve itself"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayLinkFull
        expr: |
          rate(keyspace_gateway_link_full_seconds_total[150s]) > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The link of the gateway {{ $labels.instance }} is full, so it slows Events"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayAuditLost
        expr: |
          rate(keyspace_gateway_audit_records_lost_total[150s]) > 0
        for: 0s
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} loses audit records"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayFull
        expr: |
          keyspace_gateway_room_used_ratio > 0.6 or keyspace_gateway_full_ratio > 0.7
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The gateway {{ $labels.instance }} has little room for another's nodes"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayOutOfRoom
        expr: |
          keyspace_gateway_full_ratio >= 0.9
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The gateway {{ $labels.instance }} is about to refuse nodes' watches or connections"
          runbook: docs/gateway.md#monitoring

      - alert: KeyspaceGatewayCertificateExpiring
        expr: |
          keyspace_gateway_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        for: 0s
        labels: {severity: ticket}
        annotations:
          summary: "A certificate of the gateway {{ $labels.instance }} expires within 30 days"
          runbook: docs/gateway.md#monitoring
