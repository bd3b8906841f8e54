package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/store"
)

const admissionAPI = "/apis/admissionregistration.k8s.io"

const webhookForAll = `{"metadata": {"name": "all", "resourceVersion": "9"}, "webhooks": [{"rules": [{"operations": ["*"], "apiGroups": ["*"], "resources": ["*"]}]}]}`

// A rulebook answers the questions by which writes are cleared. Its watches have no news but the webhook.
type rulebook struct {
	needsAudit bool // the operator does not give --direct-unaudited

	cutOff    atomic.Bool // from the store
	down      atomic.Bool // the shard with the rules is
	restored  atomic.Bool // to before the namespace was made
	encrypted atomic.Bool // since a reload
	webhook   atomic.Bool // for all writes has been added. No cache has it while the rules are out of reach
}

func (b *rulebook) serve(w http.ResponseWriter, r *http.Request) {
	switch path := r.URL.Path; {
	case path == "/version":
		fmt.Fprint(w, `{"major": "1", "minor": "34"}`)
	case path == "/metrics":
		fmt.Fprintln(w, `apiserver_admission_controller_admission_duration_seconds_count{name="NodeRestriction"} 1`)
		fmt.Fprintln(w, `apiserver_authorization_decisions_total{type="Node"} 1`)
		fmt.Fprint(w, "process_start_time_seconds 1\napiserver_audit_event_total 0\ndisabled_metrics_total 0\n")
	case path == "/metrics/slis":
		fmt.Fprintln(w, "process_start_time_seconds 1")
	case path == admissionAPI:
		fmt.Fprint(w, `{"versions": [{"groupVersion": "admissionregistration.k8s.io/v1", "version": "v1"}]}`)
	case path == admissionAPI+"/v1":
		fmt.Fprint(w, `{"resources": [{"name": "mutatingwebhookconfigurations"}, {"name": "validatingadmissionpolicies/status"}]}`)
	case strings.Contains(path, "/events"), strings.Contains(path, "/leases/"):
		w.WriteHeader(http.StatusUnsupportedMediaType)
	case strings.HasSuffix(path, "/selfsubjectrulesreviews"):
		fmt.Fprint(w, `{"status": {"incomplete": false}}`)
	case strings.HasSuffix(path, "/subjectaccessreviews"):
		fmt.Fprint(w, `{"status": {"allowed": true}}`)
	case r.URL.Query().Has("watch"):
		if b.webhook.Load() && !b.down.Load() && strings.HasSuffix(path, "/validatingwebhookconfigurations") {
			fmt.Fprint(w, `{"type": "ADDED", "object": `+webhookForAll+`}`)
		}
		time.Sleep(time.Second)
	case (b.cutOff.Load() || b.down.Load()) && r.URL.Query().Get("resourceVersion") != "0":
		<-r.Context().Done()
	case b.webhook.Load() && !b.down.Load() && strings.HasSuffix(path, "/validatingwebhookconfigurations"):
		fmt.Fprint(w, `{"metadata": {"resourceVersion": "9"}, "items": [`+webhookForAll+`]}`)
	case b.restored.Load():
		fmt.Fprint(w, `{"metadata": {"resourceVersion": "3"}}`)
	default:
		fmt.Fprint(w, `{"metadata": {"resourceVersion": "9"}, "items": [{"metadata": {"name": "shop"}}, {"metadata": {"name": "kube-node-lease"}}]}`)
	}
}

func (b *rulebook) probe(context.Context, clearance.APIServer, schema.GroupResource) error {
	if b.encrypted.Load() {
		return clearance.ObjectionError("it stores other bytes")
	}
	return nil
}

// A rulebook is also a store that denies the gateway the rules' keys, so that only the apiservers can show them.
func (b *rulebook) Revision(context.Context, string) (int64, error) {
	if b.down.Load() {
		return 0, store.ErrBusy
	}
	return 0, store.ErrDenied
}

func (b *rulebook) Changes(context.Context, string, int64) (store.Changes, error) {
	return store.Changes{}, store.ErrDenied
}

func (b *rulebook) APIServerLeases(context.Context) (map[string]store.Copy, error) {
	return nil, store.ErrDenied
}

func (b *rulebook) HasNamespaces(context.Context) (bool, error) { return true, nil }

// clearing starts a clearance for Events, and returns whether it clears one in the rulebook's namespace.
func (r *rig) clearing(book *rulebook, auditPolicy string) func() bool {
	clearsIn := r.clearingIn(book, auditPolicy)
	return func() bool { return clearsIn("shop") }
}

func (r *rig) clearingIn(book *rulebook, auditPolicy string) func(namespace string) bool {
	return r.startClearance(book, auditPolicy, clearance.CreateEvent)
}

// renewing is clearing for a renewal.
func (r *rig) renewing(book *rulebook) func() bool {
	clearsIn := r.startClearance(book, clearance.None, clearance.UpdateLease)
	return func() bool { return clearsIn("kube-node-lease") }
}

func (r *rig) startClearance(book *rulebook, auditPolicy string, op clearance.Op) func(namespace string) bool {
	cleared := must(clearance.Start(r.t.Context(), clearance.Options{
		Settings:   clearance.Settings{Unaudited: auditPolicy != clearance.None && !book.needsAudit, Resources: []clearance.Resource{op.Resource()}, AuditPolicy: auditPolicy},
		APIServers: clearance.APIServersOf(r.apiservers), Store: book, Probe: book.probe, Refusal: func(clearance.Resource) error { return nil }, Log: r.options.Log,
	}))
	return func(namespace string) bool {
		_, ok := cleared.Clears(op, &user.DefaultInfo{Name: "system:node:a"}, namespace, "")
		return ok
	}
}

func TestTheLastRulesHoldWhileTheirShardIsDown(t *testing.T) {
	t.Parallel()
	book := new(rulebook)
	r := before(t, book.serve)
	clears := r.renewing(book)
	eventually(t, "a write to be cleared", clears)
	book.down.Store(true)
	time.Sleep(clearance.Freshness)
	eventually(t, "a write to be cleared in the outage", clears)
	eventually(t, "a new gateway to clear one", r.renewing(book))
	book.cutOff.Store(true)
	book.down.Store(false)
	eventually(t, "none to be cleared once only the apiserver lacks the rules", func() bool { return !clears() })
}

// To a gateway that is cut off along with its apiserver, the rules' shard is down. The other side goes on changing them.
func TestAWebhookThatIsAddedBeyondAPartitionCountsForRenewalsOnlyOnceThatHeals(t *testing.T) {
	t.Parallel()
	ours, theirs := new(rulebook), new(rulebook)
	cutOffClears, otherClears := before(t, ours.serve).renewing(ours), before(t, theirs.serve).renewing(theirs)
	cutOffClearsEvents := before(t, ours.serve).clearing(ours, clearance.None)
	eventually(t, "both gateways to clear a write", func() bool { return cutOffClears() && otherClears() && cutOffClearsEvents() })
	ours.down.Store(true)
	ours.webhook.Store(true)
	theirs.webhook.Store(true)
	time.Sleep(clearance.Freshness)
	if otherClears() {
		t.Error("the gateway that has the webhook clears a write")
	}
	eventually(t, "the cut-off gateway to clear no Event", func() bool { return !cutOffClearsEvents() })
	eventually(t, "the cut-off gateway to clear a renewal by its last rules, as the manual says", cutOffClears)
	ours.down.Store(false)
	eventually(t, "none to be cleared once the partition has healed", func() bool { return !cutOffClears() })
}

func TestTheLastRulesOutlastTheAPIServersCaches(t *testing.T) {
	t.Parallel()
	book := new(rulebook)
	var dropped atomic.Bool
	r := before(t, func(w http.ResponseWriter, r *http.Request) {
		if dropped.Load() && r.URL.Query().Has("resourceVersion") {
			http.Error(w, `{"message": "storage is (re)initializing"}`, http.StatusTooManyRequests)
		} else {
			book.serve(w, r)
		}
	})
	book.down.Store(true)
	clears := r.renewing(book)
	eventually(t, "a write to be cleared in the outage", clears)
	dropped.Store(true)
	if r.renewing(book)() {
		t.Error("a gateway that never had the rules cleared a write")
	}
	time.Sleep(clearance.Freshness)
	eventually(t, "a write to be cleared with no cache", clears)
	book.down.Store(false)
	eventually(t, "none to be cleared once the rules can change", func() bool { return !clears() })
}

func TestRulesThatAreRefusedGoStaleInAnOutage(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		parameter string // of the requests that are refused
		code      int
	}{
		"lists get 401":   {"limit", http.StatusUnauthorized},
		"lists get 403":   {"limit", http.StatusForbidden},
		"lists get 429":   {"limit", http.StatusTooManyRequests},
		"the cache fails": {"resourceVersion", http.StatusInternalServerError},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			book := new(rulebook)
			clears := before(t, func(w http.ResponseWriter, r *http.Request) {
				if book.down.Load() && strings.HasSuffix(r.URL.Path, "/validatingwebhookconfigurations") && r.URL.Query().Has(c.parameter) {
					w.WriteHeader(c.code)
				} else {
					book.serve(w, r)
				}
			}).renewing(book)
			eventually(t, "a write to be cleared", clears)
			book.down.Store(true)
			eventually(t, "none to be cleared", func() bool { return !clears() })
		})
	}
}

func TestAnAPIServerThatHasTheRulesOutweighsAnOutage(t *testing.T) {
	t.Parallel()
	r, ours, theirs := newRig(t), new(rulebook), new(rulebook)
	clears := r.start(r.apiserver(ours.serve), r.apiserver(theirs.serve)).renewing(ours)
	eventually(t, "a write to be cleared", clears)
	ours.down.Store(true)
	time.Sleep(clearance.Freshness)
	theirs.restored.Store(true)
	eventually(t, "the namespace to be missed", func() bool { return !clears() })
}

func TestNoWriteIsClearedByRulesThatMayBeStale(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		change func(*rulebook)
		within time.Duration
	}{
		"cut off":   {func(b *rulebook) { b.cutOff.Store(true) }, clearance.Freshness},
		"restored":  {func(b *rulebook) { b.restored.Store(true) }, clearance.Freshness},
		"encrypted": {func(b *rulebook) { b.encrypted.Store(true) }, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			book := new(rulebook)
			clears := before(t, book.serve).clearing(book, clearance.None)
			eventually(t, "a write to be cleared", clears)
			c.change(book)
			for changed, age := time.Now(), time.Duration(0); clears(); age = time.Since(changed) {
				if time.Sleep(10 * time.Millisecond); age > c.within {
					t.Fatalf("a write is still cleared after %v", age)
				}
			}
		})
	}
}
