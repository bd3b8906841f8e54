package clearance

import (
	"errors"
	"strings"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/version"

	"example.com/keyspace.git/internal/gateway/upstream"
)

func TestOnlyComparedReleasesPass(t *testing.T) {
	for v, want := range map[version.Info]bool{
		{Major: "1", Minor: "31+"}: true,
		{Major: "1", Minor: "34", EmulationMajor: "1", EmulationMinor: "34"}: true,
		{Major: "1", Minor: "34", EmulationMajor: "1", EmulationMinor: "33"}: false,
		{Major: "1", Minor: "35", EmulationMajor: "1", EmulationMinor: "34"}: false,
		{Major: "1", Minor: "99"}: false,
		{}:                        false,
	} {
		if err := checkVersion(v); (err == nil) != want || err != nil && !objects(err) {
			t.Errorf("%#v: %v", v, err)
		}
	}
}

func TestPluginsAndAuthorizers(t *testing.T) {
	plugin := func(name string) string {
		return `apiserver_admission_controller_admission_duration_seconds_count{name="` + name + `",operation="CREATE"} 1` + "\n"
	}
	decider := func(kind string) string {
		return `apiserver_authorization_decisions_total{decision="allowed",name="a",type="` + kind + `"} 1` + "\n"
	}
	const constant = "process_start_time_seconds 1\napiserver_audit_event_total 0\ndisabled_metrics_total 0\n"
	usual, webhook := constant+plugin("NodeRestriction")+decider("Node"), `apiserver_authorization_match_condition_exclusions_total{name="a",type="Webhook"} 1`
	for _, c := range []struct {
		metrics         string
		nodeFirst, want bool
	}{
		{usual, false, true},
		{usual + plugin("Homemade"), true, false},
		{usual + `apiserver_manifest_admission_config_controller_last_config_info{plugin="ValidatingAdmissionPolicy"} 1`, true, false},
		{usual + webhook, false, false},
		{usual + webhook, true, true},
		{constant + plugin("NodeRestriction") + decider("RBAC") + webhook, true, false},
		{constant + plugin("NodeRestriction"), false, false},
		{constant + decider("Node"), false, false},
	} {
		if err := pluginsIn(strings.NewReader(c.metrics)).check(UpdateLease, c.nodeFirst); (err == nil) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}

func TestOneAPIServerMustVouchAndNoneMayObject(t *testing.T) {
	fresh, late := evidence{at: time.Now().Add(time.Hour)}, evidence{at: time.Now().Add(-Freshness)}
	silent, against := evidence{err: errors.New("no answer")}, fresh
	against.learn(time.Now(), ObjectionError("no"))
	against.learn(time.Now(), silent.err)
	for name, tc := range map[string]struct {
		apiservers [][3]evidence // permitted, probed and plugins
		watches    evidence
		want       bool
	}{
		"one is down":           {[][3]evidence{{silent, {}}, {fresh, late, fresh}}, fresh, true},
		"one objects":           {[][3]evidence{{fresh, fresh, fresh}, {fresh, against, fresh}}, fresh, false},
		"none was probed":       {[][3]evidence{{fresh, silent, fresh}, {fresh, {}, fresh}}, fresh, false},
		"the permission is old": {[][3]evidence{{late, fresh, fresh}}, fresh, false},
		"the plugins are old":   {[][3]evidence{{fresh, fresh, late}}, fresh, false},
		"a watch is stale":      {[][3]evidence{{fresh, fresh, fresh}}, late, false},
	} {
		c := &Clearance{admission: new(admission)}
		c.admission.namespaces.current, c.admission.quotas.current = fresh, tc.watches
		for _, e := range tc.apiservers {
			c.inspectors = append(c.inspectors, &inspector{server: new(upstream.Server), findings: findings{
				permitted: [opCount]evidence{e[0]}, probed: [opCount]evidence{e[1]}, plugins: [opCount]evidence{e[2]}, ordered: [opCount]evidence{fresh},
			}})
			c.inspectors[len(c.inspectors)-1].policy.Store(new(auditPolicy))
		}
		if err := c.sum(CreateEvent, &rules{at: fresh.at}).fault(); (err == nil) != tc.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}
