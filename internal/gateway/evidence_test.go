package gateway

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/gateway/clearance"
)

// logToFile returns what the gateway has logged so far.
func (r *rig) logToFile() func() string {
	log := must(os.CreateTemp(r.t.TempDir(), "log"))
	r.t.Cleanup(func() { log.Close() })
	r.options.Log = slog.New(slog.NewTextHandler(log, nil))
	return func() string { return string(must(os.ReadFile(log.Name()))) }
}

// Each case changes one text in the answers of an apiserver whose writes would otherwise be cleared.
func TestWhatAnAPIServerLeavesOutIsNoEvidence(t *testing.T) {
	t.Parallel()
	const noEvents = "apiserver_audit_event_total 0"
	for name, c := range map[string]struct{ old, new, says string }{
		"nothing is changed":             {"", "", "writing directly"},
		"no count of audited requests":   {noEvents, "", "lack apiserver_audit_event_total"},
		"audits, and no count by level":  {noEvents, "apiserver_audit_event_total 5", "has an audit policy"},
		"the count by level is renamed":  {noEvents, noEvents + "\napiserver_audit_level_tally{level=\"None\"} 5", "has an audit policy"},
		"no time of its start":           {"process_start_time_seconds", "other", "lack process_start_time_seconds"},
		"metrics are disabled":           {"disabled_metrics_total 0", "disabled_metrics_total 1", "--disabled-metrics"},
		"no count of disabled metrics":   {"disabled_metrics_total", "other", "lack disabled_metrics_total"},
		"a webhook that no metric names": {`"incomplete": false`, `"incomplete": true`, "may refuse single nodes"},
		"no word on webhooks":            {`"incomplete": false`, "", "may refuse single nodes"},
		"no list of the kinds of rules":  {`"versions"`, `"other"`, "does not list its kinds"},
		"a new kind of rule":             {"validatingadmissionpolicies/status", "scripts", "does not follow"},
		"a list that has no version":     {`"resourceVersion": "9"`, "", "forwarding"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			book, r := new(rulebook), newRig(t)
			log := r.logToFile()
			clears := r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
				answer := httptest.NewRecorder()
				book.serve(answer, r)
				w.WriteHeader(answer.Code)
				fmt.Fprint(w, strings.Replace(answer.Body.String(), c.old, c.new, 1))
			})).clearing(book, clearance.None)
			eventually(t, "the log to say: "+c.says, func() bool { return strings.Contains(log(), c.says) })
			if c.old != "" && (clears() || strings.Contains(log(), "writing directly")) {
				t.Error("a write was cleared")
			}
		})
	}
}

func TestAnyAuditPolicyStopsDirectWritesUnlessTheyNeedNoAudit(t *testing.T) {
	t.Parallel()
	for _, needsAudit := range []bool{true, false} {
		book, r := &rulebook{needsAudit: needsAudit}, newRig(t)
		log, policy := r.logToFile(), filepath.Join(t.TempDir(), "policy")
		r.write(policy, []byte(`{"apiVersion": "audit.k8s.io/v1", "kind": "Policy", "rules": [{"level": "None"}]}`))
		var unlogged atomic.Int64
		clears := r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
			unlogged.Add(1)
			book.serve(w, r)
			if r.URL.Path == "/metrics" {
				fmt.Fprintf(w, "apiserver_audit_level_total{level=%q} %d\n", "None", unlogged.Load())
			}
		})).clearing(book, policy)
		if !needsAudit {
			eventually(t, "a write to be cleared", clears)
			continue
		}
		eventually(t, "the log to name the flag", func() bool { return strings.Contains(log(), "--direct-unaudited") })
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			if clears() {
				t.Fatal("a write was cleared")
			}
		}
	}
}
