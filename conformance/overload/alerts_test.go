package overload

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"
)

// A series has one value while all is well, and another once a fault has begun.
type series struct {
	name      string
	well, ill float64
	counts    bool // the values are what a counter gains in a second
}

const (
	leaseWrites    = `keyspace_requests_total{shard="leases", level="critical", verb="put", outcome="%s"}`
	leaseTimes     = `keyspace_request_seconds_bucket{level="critical", kind="write", le="%s"}`
	gatewayCalls   = `keyspace_gateway_requests_total{kind="%s", outcome="%s"}`
	gatewayTimes   = `keyspace_gateway_request_seconds_bucket{kind="lease", le="%s"}`
	secondsInAYear = 365 * 24 * 3600
)

func gauge(name string, well, ill float64) series { return series{name: name, well: well, ill: ill} }

func counter(well, ill float64, name string, labels ...any) series {
	return series{fmt.Sprintf(name, labels...), well, ill, true}
}

// An alertCase is a fault, and how soon its alert must fire once the fault has been scraped.
type alertCase struct {
	within time.Duration
	series []series
}

func after(within time.Duration, s ...series) alertCase { return alertCase{within, s} }

var alertCases = map[string]alertCase{
	"KeyspaceLeasesFailing":       after(10*time.Second, counter(6000, 5000, leaseWrites, "ok"), counter(0, 1000, leaseWrites, "unknown")),
	"KeyspaceRenewalsStopped":     after(25*time.Second, counter(6000, 0, leaseWrites, "ok")),
	"KeyspaceLeasesSlow":          after(time.Minute, counter(6000, 5000, leaseTimes, "0.1"), counter(6000, 6000, leaseTimes, "1"), counter(6000, 6000, leaseTimes, "+Inf")),
	"KeyspaceShardNotCommitting":  after(20*time.Second, gauge(`keyspace_replica_budget_bytes{shard="a"}`, 1, 1), gauge(`keyspace_replica_leader{shard="a"}`, 1, 1), gauge(`keyspace_replica_healthy{shard="a"}`, 1, 0)),
	"KeyspaceProcessDown":         after(3*time.Minute, gauge(`up{job="keyspace"}`, 1, 0)),
	"KeyspaceNotHealing":          after(11*time.Minute, gauge("keyspace_catalog_leader", 1, 0)),
	"KeyspaceEndpointsMoved":      after(61*time.Minute, gauge("keyspace_stand_in_routers", 0, 1)),
	"KeyspaceMachineSick":         after(2*time.Minute, gauge(`keyspace_replica_finds_sick{peer_machine="a"}`, 0, 1)),
	"KeyspaceShedding":            after(2*time.Minute, counter(0, 100, leaseWrites, "refused")),
	"KeyspaceBudgetNearlyFull":    after(2*time.Minute, gauge("keyspace_replica_used_bytes", 60, 80), gauge("keyspace_replica_budget_bytes", 100, 100)),
	"KeyspaceReplicasDiffer":      after(10*time.Second, gauge("keyspace_replica_differing", 0, 1)),
	"KeyspaceCertificateExpiring": after(10*time.Second, gauge("keyspace_certificate_expiry_timestamp_seconds", secondsInAYear, secondsInAYear/20)),
	"KeyspaceBackupOld":           after(61*time.Minute, gauge("keyspace_backup_timestamp_seconds", 0, -27*3600)), // the clock starts at 0
	"KeyspaceArchiveBehind":       after(4*time.Minute, counter(1, 0, `keyspace_replica_archived_timestamp_seconds{shard="a"}`)),

	"KeyspaceGatewayLeasesFailing":       after(10*time.Second, counter(6000, 5000, gatewayCalls, "lease", "forwarded"), counter(0, 1000, gatewayCalls, "lease", "unsent")),
	"KeyspaceGatewayLeasesSlow":          after(time.Minute, counter(6000, 5000, gatewayTimes, "0.1"), counter(6000, 6000, gatewayTimes, "1"), counter(6000, 6000, gatewayTimes, "+Inf")),
	"KeyspaceGatewayDown":                after(2*time.Minute, gauge(`up{job="keyspace-gateway"}`, 1, 0)),
	"KeyspaceGatewayLacksAPIServer":      after(6*time.Minute, gauge("keyspace_gateway_apiserver_ready", 1, 0)),
	"KeyspaceGatewayShedding":            after(6*time.Minute, counter(0, 100, gatewayCalls, "event", "shed")),
	"KeyspaceGatewayNotDirect":           after(6*time.Minute, gauge(`keyspace_gateway_direct{write="update leases"}`, 1, 0)),
	"KeyspaceGatewayNotServing":          after(6*time.Minute, gauge(`keyspace_gateway_feeds{state="broken"}`, 0, 1)),
	"KeyspaceGatewayLinkFull":            after(8*time.Minute, counter(0, 0.9, "keyspace_gateway_link_full_seconds_total")),
	"KeyspaceGatewayAuditLost":           after(10*time.Second, counter(0, 1, "keyspace_gateway_audit_records_lost_total")),
	"KeyspaceGatewayFull":                after(6*time.Minute, gauge("keyspace_gateway_room_used_ratio", 0.5, 0.7)),
	"KeyspaceGatewayOutOfRoom":           after(2*time.Minute, gauge("keyspace_gateway_full_ratio", 0.8, 0.95)),
	"KeyspaceGatewayCertificateExpiring": after(10*time.Second, gauge("keyspace_gateway_certificate_expiry_timestamp_seconds", secondsInAYear, secondsInAYear/20)),
}

// scrapedEvery returns a case in the form of promtool's tests.
func (c alertCase) scrapedEvery(interval time.Duration, alert string) map[string]any {
	const faultAt = 5 * time.Minute
	end := faultAt + interval + c.within
	var input []map[string]string
	for _, s := range c.series {
		var values []string
		for at, total := time.Duration(0), 0.0; at <= end; at += interval {
			value := s.well
			if at > faultAt {
				value = s.ill
			}
			if s.counts {
				total += value * interval.Seconds()
				value = total
			}
			values = append(values, fmt.Sprintf("%f", value))
		}
		input = append(input, map[string]string{"series": s.name, "values": strings.Join(values, " ")})
	}
	return map[string]any{"interval": interval.String(), "input_series": input, "promql_expr_test": []map[string]any{
		{"eval_time": faultAt.String(), "expr": fmt.Sprintf(`ALERTS{alertname=%q}`, alert)},
		{"eval_time": end.String(), "expr": fmt.Sprintf(`count(ALERTS{alertname=%q, alertstate="firing"})`, alert), "exp_samples": []any{map[string]any{"value": 1}}},
	}}
}

// Prometheus' own engine runs the shipped rules. The store's job has the manual's interval, and the gateway's may also have Prometheus' default.
func TestEveryAlertFires(t *testing.T) {
	for file, intervals := range map[string][]time.Duration{
		"deploy/prometheus-alerts.yaml": {5 * time.Second},
		"deploy/gateway-alerts.yaml":    {5 * time.Second, 30 * time.Second, time.Minute},
	} {
		var tests []any
		for _, rule := range alertRules(t, file) {
			c, known := alertCases[rule.Alert]
			if !known {
				t.Errorf("alertCases lacks %s", rule.Alert)
			}
			for _, interval := range intervals {
				tests = append(tests, c.scrapedEvery(interval, rule.Alert))
			}
		}
		playRules(t, file, tests...)
	}
}

func TestNotServingSparesARoleThatLeavesSecretsOut(t *testing.T) {
	allAreForbidden := after(6*time.Minute, gauge(`keyspace_gateway_feeds{state="open"}`, 7, 0), gauge(`keyspace_gateway_feeds{state="forbidden"}`, 1, 8))
	playRules(t, "deploy/gateway-alerts.yaml", allAreForbidden.scrapedEvery(30*time.Second, "KeyspaceGatewayNotServing"))
}

func playRules(t *testing.T, file string, tests ...any) {
	t.Helper()
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("needs Prometheus' promtool on the PATH")
	}
	dir := t.TempDir()
	text, err := yaml.Marshal(map[string]any{"rule_files": []string{"rules.yaml"}, "evaluation_interval": "5s", "tests": tests})
	check(t, err)
	check(t, os.WriteFile(filepath.Join(dir, "tests.yaml"), text, 0o600))
	check(t, os.WriteFile(filepath.Join(dir, "rules.yaml"), read(t, file), 0o600))
	if out, err := exec.CommandContext(t.Context(), "promtool", "test", "rules", filepath.Join(dir, "tests.yaml")).CombinedOutput(); err != nil {
		t.Errorf("%s: %v\n%s", file, err, out)
	}
}
