package clearance

import (
	"errors"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"k8s.io/apimachinery/pkg/labels"

	"example.com/keyspace.git/internal/gateway/upstream"
)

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

func TestOneAPIServerMustPassAndNoneMayBeObjectedTo(t *testing.T) {
	silence := errors.New("no answer")
	after := func(results ...error) (f finding) {
		for _, err := range results {
			f.learn(err, true)
		}
		return f
	}
	passed, unknown, against := after(nil, silence), after(silence), after(nil, ObjectionError("no"), silence)
	now := time.Now().Add(time.Hour) // so that it is fresh however slowly the test runs
	longAgo := now.Add(-2 * leftAfter)
	type examined struct {
		stored, plugins finding
		heardAt         time.Time
	}
	for name, tc := range map[string]struct {
		apiservers []examined
		rulesRead  time.Time
		want       bool
	}{
		"one is down":              {[]examined{{unknown, unknown, now}, {passed, passed, now}}, now, true},
		"all have long been quiet": {[]examined{{passed, passed, longAgo}}, now, true},
		"one is objected to":       {[]examined{{passed, passed, now}, {against, passed, now}}, now, false},
		"and all fell silent":      {[]examined{{passed, passed, longAgo}, {against, passed, longAgo}}, now, false},
		"and it has left":          {[]examined{{passed, passed, now}, {against, passed, longAgo}}, now, true},
		"the one that passed left": {[]examined{{passed, passed, longAgo}, {unknown, passed, now}}, now, false},
		"none passed everything":   {[]examined{{unknown, passed, now}, {passed, unknown, now}}, now, false},
		"the rules are stale":      {[]examined{{passed, passed, now}}, time.Now().Add(-Freshness), false},
	} {
		read := evidence{at: tc.rulesRead}
		c := &Clearance{admission: &admission{namespaces: &mirror[labels.Set]{current: read}, quotas: &mirror[[]Resource]{current: read}}}
		for _, e := range tc.apiservers {
			i := &inspector{server: new(upstream.Server), clock: newClock(nil, newStalls()), heardAt: e.heardAt, general: passed}
			i.findings[CreateEvent] = opFindings{permitted: passed, stored: e.stored, plugins: e.plugins, ordered: passed}
			i.policy.Store(new(auditPolicy))
			c.inspectors = append(c.inspectors, i)
		}
		sum, _ := c.sum(CreateEvent, &rules{at: now})
		err := sum.fault()
		if (err == nil) != tc.want {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// An apiserver that restarts quickly can still count as ready when its new process refuses a check.
func TestOnlyRefusalsInARowBecomeAnObjection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refused := &upstream.StatusError{Code: http.StatusForbidden}
		f := finding{passed: true}
		for _, err := range []error{refused, errors.New("no answer"), refused} {
			f.learn(err, true)
			time.Sleep(refusalPatience)
		}
		if f.fault() != nil {
			t.Errorf("after two restarts: %v", f.fault())
		}
		f.learn(refused, true)
		if !objects(f.fault()) {
			t.Errorf("after two refusals in a row: %v", f.fault())
		}
	})
}
