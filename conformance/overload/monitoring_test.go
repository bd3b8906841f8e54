package overload

import (
	"encoding/json"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

var (
	selector = regexp.MustCompile(`((?:keyspace|process)_\w+)(?:\{([^}]*)\})?`)
	matcher  = regexp.MustCompile(`(\w+)(?:=|!=|=~|!~)"([^"]*)"`)
	grouping = regexp.MustCompile(`by \(([^)]*)\)`)
)

func read(t *testing.T, path string) []byte {
	t.Helper()
	text, err := os.ReadFile("../../" + path)
	check(t, err)
	return text
}

type alertRule struct{ Alert, Expr string }

func alertRules(t *testing.T, path string) []alertRule {
	var alerts struct{ Groups []struct{ Rules []alertRule } }
	check(t, yaml.Unmarshal(read(t, path), &alerts))
	return alerts.Groups[0].Rules
}

func shippedQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal(read(t, "deploy/grafana-dashboard.json"), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if !strings.Contains(target.Expr, "keyspace_gateway_") { // kubernetes.TestDirect checks those
				queries = append(queries, target.Expr)
			}
		}
	}
	for _, rule := range alertRules(t, "deploy/prometheus-alerts.yaml") {
		queries = append(queries, rule.Expr)
		if !strings.Contains(string(read(t, "docs/monitoring.md")), "### "+rule.Alert+"\n") {
			t.Errorf("%s has no runbook entry", rule.Alert)
		}
	}
	return queries
}

// scrape returns the labels of every series that the cluster exports, as one text for each metric.
func scrape(t *testing.T, c *harness.Cluster) map[string]string {
	labels := map[string]string{}
	status := c.Status()
	processes := harness.Processes(status)
	for _, supervisor := range status.Catalog.Supervisors {
		processes = append(processes, adminapi.ProcessStatus{Admin: supervisor.Admin})
	}
	for _, process := range processes {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+process.Admin+"/metrics", nil)
		check(t, err)
		response, err := http.DefaultClient.Do(request)
		check(t, err)
		text, err := io.ReadAll(response.Body)
		check(t, err)
		check(t, response.Body.Close())
		for _, series := range selector.FindAllStringSubmatch(string(text), -1) {
			labels[series[1]] += `,job="keyspace",` + series[2]
		}
	}
	return labels
}

func TestDashboardAndAlertsNameOnlyWhatIsExported(t *testing.T) {
	c := harness.Start(t, harness.Options{Config: layout})
	var exported map[string]string
	client, queries := c.Client(""), shippedQueries(t)
	c.WaitFor("a second with traffic to be reported", func(adminapi.Status) bool {
		expectPut(t, client, "/registry/leases/kube-node-lease/n1", nil)
		exported = scrape(t, c)
		return exported["keyspace_tenant_requests_per_second"] != ""
	})
	if len(queries) < 20 {
		t.Fatalf("only %d queries were found", len(queries))
	}
	for _, query := range queries {
		for _, s := range selector.FindAllStringSubmatch(query, -1) {
			wanted := []string{"job="}
			for _, m := range matcher.FindAllStringSubmatch(strings.ReplaceAll(s[2], "$shard", "leases"), -1) {
				for value := range strings.SplitSeq(m[2], "|") {
					wanted = append(wanted, m[1]+`="`+value+`"`)
				}
			}
			for _, g := range grouping.FindAllStringSubmatch(query, -1) {
				for label := range strings.SplitSeq(g[1], ", ") {
					wanted = append(wanted, label+"=")
				}
			}
			for _, label := range wanted {
				if !strings.Contains(exported[s[1]], ","+label) {
					t.Errorf("no %s with %s is exported, for %s", s[1], label, query)
				}
			}
		}
	}
}
