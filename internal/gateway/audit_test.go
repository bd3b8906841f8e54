package gateway

import (
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

func TestTheAuditPolicyOfABusyAPIServerIsTested(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		logsEvents     bool
		othersUnlogged int64 // between two readings of the metrics
		says           string
		feigned        int64 // before which the test does not judge
	}{
		"a true copy":           {false, 0, "writing directly", 0},
		"a stale copy":          {true, 0, "copy the policy", 0},
		"a stale copy, unknown": {true, 10_000, "forwarding", 200},
	} {
		t.Run(name, func(t *testing.T) {
			book, r := new(rulebook), newRig(t)
			var logged, unlogged, feigned atomic.Int64
			policy, log := filepath.Join(t.TempDir(), "policy"), must(os.CreateTemp(t.TempDir(), "log"))
			defer log.Close()
			r.options.Log = slog.New(slog.NewTextHandler(log, nil))
			r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "/events") {
					if r.Method == http.MethodPost && strings.HasPrefix(r.URL.Path, "/api/") {
						feigned.Add(1)
					}
					map[bool]*atomic.Int64{true: &logged, false: &unlogged}[c.logsEvents].Add(1)
					w.WriteHeader(http.StatusUnsupportedMediaType)
				} else if book.serve(w, r); r.URL.Path == "/metrics" {
					const series = "apiserver_audit_level_total{level=%q} %d\n"
					fmt.Fprintf(w, series+series, "Metadata", logged.Add(10_000), "None", unlogged.Add(c.othersUnlogged))
				}
			}))
			r.write(policy, []byte(`{"apiVersion": "audit.k8s.io/v1", "kind": "Policy", "rules": [{"level": "Metadata", "verbs": ["list"]}, {"level": "None"}]}`))
			clears := r.clearing(book, policy)
			eventually(t, "the log to say: "+c.says, func() bool {
				return feigned.Load() >= c.feigned && strings.Contains(string(must(os.ReadFile(log.Name()))), c.says) && clears() != c.logsEvents
			})
		})
	}
}

func TestNoAPIServerVouchesForTheAuditPolicyOfAnother(t *testing.T) {
	t.Parallel()
	book, r := new(rulebook), newRig(t)
	var overloaded atomic.Bool
	overloaded.Store(true)
	apiserver := func(hidesItsPolicy func() bool) *apiserver {
		var unlogged atomic.Int64
		return r.apiserver(func(w http.ResponseWriter, r *http.Request) {
			if unlogged.Add(1); strings.Contains(r.URL.Path, "/events") {
				for hidesItsPolicy() && pause.For(r.Context(), 10*time.Millisecond) {
				}
				w.WriteHeader(http.StatusUnsupportedMediaType)
			} else if book.serve(w, r); r.URL.Path == "/metrics" {
				fmt.Fprintf(w, "apiserver_audit_level_total{level=%q} %d\n", "None", unlogged.Load())
			}
		})
	}
	policy := filepath.Join(t.TempDir(), "policy")
	r.write(policy, []byte(`{"apiVersion": "audit.k8s.io/v1", "kind": "Policy", "rules": [{"level": "None"}]}`))
	clears := r.start(apiserver(overloaded.Load), apiserver(func() bool { return false })).clearing(book, policy)
	for range 200 {
		if time.Sleep(10 * time.Millisecond); clears() {
			t.Fatal("a write was cleared before each apiserver's policy was tested")
		}
	}
	overloaded.Store(false)
	eventually(t, "a write to be cleared", clears)
}

func TestManyNamespacesAreTestedByOneCount(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		namespaces   int
		logged       string
		othersLogged int64 // between two readings of the metrics
	}{
		"a true copy":                {60, "", 0},
		"a true copy, amid others":   {60, "", 20},
		"a copy that lacks one rule": {4, "n2", 0},
	} {
		t.Run(name, func(t *testing.T) {
			book, r := new(rulebook), newRig(t)
			var namespaces, items []string
			for i := range c.namespaces {
				namespaces, items = append(namespaces, fmt.Sprint("n", i)), append(items, fmt.Sprintf(`{"metadata": {"name": "n%d"}}`, i))
			}
			var logged, unlogged atomic.Int64
			r.start(r.apiserver(func(w http.ResponseWriter, r *http.Request) {
				if strings.Contains(r.URL.Path, "/events") {
					map[bool]*atomic.Int64{true: &logged, false: &unlogged}[strings.Contains(r.URL.Path, "/"+c.logged+"/")].Add(1)
					w.WriteHeader(http.StatusUnsupportedMediaType)
				} else if r.RequestURI == "/api/v1/namespaces" {
					fmt.Fprintf(w, `{"metadata": {"resourceVersion": "9"}, "items": [%s]}`, strings.Join(items, ","))
				} else if book.serve(w, r); r.URL.Path == "/metrics" {
					const series = "apiserver_audit_level_total{level=%q} %d\n"
					fmt.Fprintf(w, series+series, "Metadata", logged.Add(c.othersLogged), "None", unlogged.Add(1))
				}
			}))
			policy := filepath.Join(t.TempDir(), "policy")
			r.write(policy, []byte(`{"apiVersion": "audit.k8s.io/v1", "kind": "Policy", "rules": [{"level": "None"}]}`))
			clearsIn := r.clearingIn(book, policy)
			eventually(t, "every namespace that is not logged to be cleared", func() bool {
				forwarded := slices.DeleteFunc(slices.Clone(namespaces), clearsIn)
				if c.logged != "" && !slices.Contains(forwarded, c.logged) {
					t.Fatal("a write that is logged was cleared")
				}
				return !slices.ContainsFunc(forwarded, func(namespace string) bool { return namespace != c.logged })
			})
		})
	}
}
