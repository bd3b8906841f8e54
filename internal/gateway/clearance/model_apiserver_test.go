package clearance

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

// A condition is how a modelAPIServer answers.
type condition string

const (
	well        condition = "well"
	slow        condition = "slow"        // it is ready, and each answer takes seconds
	shedding    condition = "shedding"    // it is ready, and answers 429
	frozen      condition = "frozen"      // requests hang
	gone        condition = "gone"        // connections are refused
	beginning   condition = "beginning"   // it has just started, and answers 403
	cutOff      condition = "cut off"     // it serves others, and the gateway's requests hang. Deep overload looks the same
	distrustful condition = "distrustful" // it serves others, passes its checks, and answers the gateway with 401
	failing     condition = "failing"     // it is ready, and answers 500
	// In these two it is well, but for writes in the probe's namespace.
	probeFails   condition = "failing probes"
	probeRefused condition = "refusing probes"
)

// A flaw is a setting under which nothing may be written directly.
type flaw string

const (
	flawless       flaw = ""
	newRelease     flaw = "a new release"
	audits         flaw = "an audit policy"
	strangePlugin  flaw = "a strange plugin"
	hiddenMetrics  flaw = "metrics that the gateway may not read"
	failingReviews flaw = "reviews that fail"
	renamedMetrics flaw = "renamed metrics"
	movesAway      flaw = "another store for Events and Leases"
	// These two can come and go with no restart.
	asksWebhook flaw = "an authorization webhook"
	encrypts    flaw = "encryption"
)

type modelAPIServer struct {
	name   string
	store  *modelStore
	byRole bool // it has no Node authorizer

	mu           sync.Mutex
	condition    condition
	flaw         flaw
	starts       int
	goneAt       time.Time
	metricsReads int
	levels       map[string]auditapi.Level // of its audit policy, by namespace or "" for any other. It is nil if the gateway has no copy
	audited      map[auditapi.Level]int
	renewedAt    time.Time // its own Lease, or zero if it has not since it started
}

func (a *modelAPIServer) String() string { return a.name }
func (a *modelAPIServer) Health() int32  { return 0 }

func (a *modelAPIServer) GoneAt() time.Time {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.goneAt
}

func (a *modelAPIServer) state() (condition, flaw, int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.condition, a.flaw, a.starts
}

func (a *modelAPIServer) Ready() bool {
	condition, _, _ := a.state()
	return condition == well || slices.Contains(untestable, condition)
}

func (a *modelAPIServer) Serves() bool {
	condition, _, _ := a.state()
	return condition == distrustful || a.Ready()
}

func (a *modelAPIServer) Answers() bool {
	condition, _, _ := a.state()
	return condition == beginning || a.Serves()
}

// runs reports whether the apiserver serves anybody.
func (a *modelAPIServer) runs() bool {
	condition, _, _ := a.state()
	return condition != frozen && condition != gone
}

// keepLease renews the apiserver's own Lease if that is due.
func (a *modelAPIServer) keepLease() {
	if !a.runs() || time.Since(a.renewedAt) < 10400*time.Millisecond {
		return
	}
	a.renewedAt = time.Now()
	_, flaw, _ := a.state()
	value := fmt.Appendf(nil, `{"apiVersion": "coordination.k8s.io/v1", "kind": "Lease", "metadata": {"labels": {"kubernetes.io/hostname": %q}},
		"spec": {"holderIdentity": "the same after a restart", "renewTime": %q}}`, a.name, a.renewedAt.UTC().Format(metav1.RFC3339Micro))
	if flaw == encrypts {
		value = nil
	}
	if flaw != movesAway {
		a.store.setLease(a.name, value)
	}
}

// reach returns once the apiserver would serve a request, or with the request's failure.
func (a *modelAPIServer) reach(ctx context.Context) error {
	for due := time.Now().Add(4 * time.Second); ctx.Err() == nil; pause.For(ctx, 200*time.Millisecond) {
		condition, _, _ := a.state()
		switch {
		case condition == gone:
			return errors.New("connection refused")
		case condition == shedding:
			return &upstream.StatusError{Code: http.StatusTooManyRequests}
		case condition == beginning:
			return &upstream.StatusError{Code: http.StatusForbidden}
		case condition == distrustful:
			return &upstream.StatusError{Code: http.StatusUnauthorized}
		case condition == failing:
			return &upstream.StatusError{Code: http.StatusInternalServerError}
		case condition == well, condition == probeFails, condition == probeRefused, condition == slow && time.Now().After(due):
			return nil
		}
	}
	return ctx.Err()
}

func (a *modelAPIServer) Feign(ctx context.Context, _ user.Info, _, path string) error {
	err := a.reach(ctx)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil && a.levels != nil {
		_, rest, _ := strings.Cut(path, "/namespaces/")
		namespace, _, _ := strings.Cut(rest, "/")
		a.audited[cmp.Or(a.levels[namespace], a.levels[""])]++
	}
	return err
}

func probeModel(ctx context.Context, server APIServer, _ schema.GroupResource) error {
	a := server.(*modelAPIServer)
	err := a.reach(ctx)
	switch condition, flaw, _ := a.state(); {
	case err != nil:
		return err
	case condition == probeFails:
		return &upstream.StatusError{Code: http.StatusInternalServerError}
	case condition == probeRefused:
		return &upstream.StatusError{Code: http.StatusUnprocessableEntity}
	case flaw == encrypts, flaw == movesAway:
		return ObjectionError("it stores other bytes, or elsewhere")
	default:
		return nil
	}
}

func (a *modelAPIServer) Ask(ctx context.Context, _, path, _ string, _ []byte, answer any) error {
	body, err := a.Open(ctx, path)
	if err != nil {
		return err
	}
	return json.NewDecoder(body).Decode(answer)
}

func (a *modelAPIServer) AskAs(ctx context.Context, _ user.Info, method, path, contentType string, body []byte, answer any) error {
	return a.Ask(ctx, method, path, contentType, body, answer)
}

func (a *modelAPIServer) Open(ctx context.Context, uri string) (io.ReadCloser, error) {
	err := a.reach(ctx)
	if err != nil {
		return nil, err
	}
	target, _ := url.Parse(uri)
	_, flaw, starts := a.state()
	var body []byte
	switch resource := path.Base(target.Path); {
	case resource == "version" && flaw == newRelease:
		body = []byte(`{"major": "1", "minor": "99"}`)
	case resource == "version":
		body = []byte(`{"major": "1", "minor": "34"}`)
	case strings.HasPrefix(uri, "/metrics") && flaw == hiddenMetrics:
		err = &upstream.StatusError{Code: http.StatusForbidden}
	case resource == "subjectaccessreviews" && flaw == failingReviews:
		err = &upstream.StatusError{Code: http.StatusInternalServerError}
	case resource == "slis":
		body = fmt.Appendln(nil, startSeries, starts)
	case resource == "metrics":
		body = a.metrics()
	case resource == "subjectaccessreviews" && a.byRole: // as its cache does, this lags behind a revocation
		body = []byte(`{"status": {"allowed": true, "reason": "RBAC: allowed"}}`)
	case resource == "subjectaccessreviews":
		body = []byte(`{"status": {"allowed": true}}`)
	case resource == "selfsubjectrulesreviews":
		body = fmt.Appendf(nil, `{"status": {"incomplete": %t}}`, flaw == asksWebhook)
	case uri+"/" == admissionAPI:
		body = []byte(`{"versions": [{"groupVersion": "admissionregistration.k8s.io/v1", "version": "v1"}]}`)
	case uri == admissionAPI+"v1":
		body = []byte(`{"resources": [{"name": "mutatingwebhookconfigurations"}]}`)
	case optional(target.Path) && !strings.Contains(uri, "/v1beta1/"):
		err = &upstream.StatusError{Code: http.StatusNotFound}
	default:
		body, err = a.collection(ctx, resource, target.Query())
	}
	return io.NopCloser(bytes.NewReader(body)), err
}

func (a *modelAPIServer) metrics() []byte {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.metricsReads++
	plugin, audited := "NodeRestriction", auditedSeries+" 0"
	switch a.flaw {
	case strangePlugin:
		plugin = "Homemade"
	case audits:
		audited += "\n" + `apiserver_audit_level_total{level="None"} 1`
	case renamedMetrics:
		audited = ""
	}
	for level, n := range a.audited {
		audited += fmt.Sprintf("\napiserver_audit_level_total{level=%q} %d", level, n)
	}
	return fmt.Appendf(nil, "%s %d\n%s 0\n%s\n%s{name=%q} 1\n%s\n", startSeries, a.starts, disabledSeries, audited,
		"apiserver_admission_controller_admission_duration_seconds_count", plugin, `apiserver_authorization_decisions_total{type="RBAC"} 1`)
}

func (a *modelAPIServer) collection(ctx context.Context, resource string, query url.Values) (body []byte, err error) {
	list := func() { body, _ = json.Marshal(a.store.listLocked(resource)) }
	switch {
	case query.Has("watch"):
		from, _ := strconv.ParseInt(query.Get("resourceVersion"), 10, 64)
		pause.For(ctx, watchTime)
		return a.store.since(resource, from), a.reach(ctx)
	case query.Has("resourceVersion"): // from its cache
		a.store.mu.Lock()
		defer a.store.mu.Unlock()
		list()
	default:
		err = a.store.read(ctx, list)
	}
	return body, err
}
