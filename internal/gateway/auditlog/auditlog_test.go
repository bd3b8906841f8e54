package auditlog

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/spf13/pflag"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/audit"
	"k8s.io/apiserver/pkg/authentication/user"
	"k8s.io/apiserver/pkg/authorization/authorizer"
)

func open(t *testing.T, args ...string) (*Log, error) {
	policy := filepath.Join(t.TempDir(), "policy")
	err := os.WriteFile(policy, []byte(`{"apiVersion": "audit.k8s.io/v1", "kind": "Policy", "rules": [{"level": "Metadata"}]}`), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	var o Options
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	o.AddFlags(flags)
	err = flags.Parse(append([]string{"--audit-policy-file=" + policy}, args...))
	if err != nil {
		t.Fatal(err)
	}
	return Open(&o)
}

func newRecord(l *Log, name string, urgent bool, omitted ...auditapi.Stage) *Record {
	attributes := authorizer.AttributesRecord{User: &user.DefaultInfo{Name: "node"}, Name: name}
	return l.NewRecord(audit.RequestAuditConfig{Level: auditapi.LevelMetadata, OmitStages: omitted}, Request{Attributes: attributes, Urgent: urgent})
}

func begin(r *Record) <-chan bool {
	proceeds := make(chan bool, 1)
	r.Begin(func(proceed bool) { proceeds <- proceed })
	return proceeds
}

func end(r *Record) {
	ended := make(chan struct{})
	r.End(func() Result { return Result{Status: metav1.Status{Code: 200}} }, func() { close(ended) })
	<-ended
}

func TestEachModeLogsEachStageOnce(t *testing.T) {
	both := []auditapi.Stage{auditapi.StageRequestReceived, auditapi.StageResponseComplete}
	for _, mode := range []string{"batch", "blocking", "blocking-strict"} {
		for _, omitted := range [][]auditapi.Stage{nil, both[:1], both[1:], both} {
			path := filepath.Join(t.TempDir(), "log")
			l, err := open(t, "--audit-log-path="+path, "--audit-log-mode="+mode)
			if err != nil {
				t.Fatal(err)
			}
			count := func(stage auditapi.Stage) int {
				text, _ := os.ReadFile(path) // which Open has made
				return strings.Count(string(text), string(stage))
			}
			r := newRecord(l, "a", false, omitted...)
			logsFirst := mode != "batch" && !slices.Contains(omitted, both[0])
			<-begin(r) // a second call adds no record
			if !<-begin(r) || r.Begun() != logsFirst || (count(both[0]) == 1) != logsFirst {
				t.Errorf("%s without %v: begun is %t, with %d records", mode, omitted, r.Begun(), count(both[0]))
			}
			end(r)
			l.Close()
			for _, stage := range both {
				if n := count(stage); n > 1 || (n == 0) != slices.Contains(omitted, stage) {
					t.Errorf("%s without %v: %d records of %s", mode, omitted, n, stage)
				}
			}
		}
	}
}

func TestOnlyAStrictLogThatIsFullFailsARequest(t *testing.T) {
	_, err := os.Stat("/dev/full")
	if err != nil {
		t.Skip("skipped: there is no /dev/full")
	}
	for _, mode := range []string{"batch", "blocking", "blocking-strict"} {
		l, err := open(t, "--audit-log-path=/dev/full", "--audit-log-maxsize=0", "--audit-log-mode="+mode)
		if err != nil {
			t.Fatal(err)
		}
		lost, r := lostRecords(), newRecord(l, "a", true)
		proceeds := <-begin(r)
		if proceeds {
			end(r)
		}
		l.Close()
		if proceeds != (mode != "blocking-strict") || lostRecords() == lost {
			t.Errorf("%s: the request proceeds: %t, and %v records were lost", mode, proceeds, lostRecords()-lost)
		}
	}
}

func TestUnusableFlagsAreRefused(t *testing.T) {
	for _, flag := range []string{"--audit-log-mode=soon", "--audit-log-format=xml", "--audit-policy-file=", "--audit-webhook-config-file=/no/such/file"} {
		_, err := open(t, "--audit-log-path="+filepath.Join(t.TempDir(), "log"), flag)
		if err == nil {
			t.Errorf("%s was taken", flag)
		}
	}
}

// A slowBackend takes no record of a flood until it is released.
type slowBackend struct {
	audit.Backend
	released chan struct{}
}

func (slowBackend) Run(<-chan struct{}) error { return nil }

func (slowBackend) Shutdown() {}

func (b slowBackend) ProcessEvents(events ...*auditapi.Event) bool {
	if slices.ContainsFunc(events, func(e *auditapi.Event) bool { return e.ObjectRef.Name == "flood" }) {
		<-b.released
	}
	return true
}

func TestAnUrgentRecordPassesAFlood(t *testing.T) {
	backend := slowBackend{released: make(chan struct{})}
	l, err := start(backend, true)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var flood sync.WaitGroup
	for range mostQueued {
		flood.Add(1)
		newRecord(l, "flood", false).Begin(func(bool) { flood.Done() })
	}
	renewal := newRecord(l, "renewal", true)
	<-begin(renewal)
	end(renewal)
	close(backend.released)
	flood.Wait()
}

func TestAStrictWebhookHasARecordBeforeTheRequestProceeds(t *testing.T) {
	var received atomic.Int64
	var refuses atomic.Bool
	webhook := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var list struct{ Items []json.RawMessage }
		if refuses.Load() || json.NewDecoder(r.Body).Decode(&list) != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
		received.Add(int64(len(list.Items)))
	}))
	defer webhook.Close()
	kubeconfig := filepath.Join(t.TempDir(), "kubeconfig")
	const form = `{"clusters": [{"name": "a", "cluster": {"server": %q}}], "contexts": [{"name": "a", "context": {"cluster": "a"}}], "current-context": "a"}`
	err := os.WriteFile(kubeconfig, fmt.Appendf(nil, form, webhook.URL), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	l, err := open(t, "--audit-webhook-config-file="+kubeconfig, "--audit-webhook-mode=blocking-strict", "--audit-webhook-initial-backoff=1ms")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	var begun []<-chan bool
	for range 4 * mostTogether {
		begun = append(begun, begin(newRecord(l, "a", false)))
	}
	if slices.ContainsFunc(begun, func(proceeds <-chan bool) bool { return !<-proceeds }) || received.Load() != int64(len(begun)) {
		t.Errorf("a request has failed, or the webhook has %d records of %d", received.Load(), len(begun))
	}
	refuses.Store(true)
	if <-begin(newRecord(l, "a", true)) {
		t.Error("a request proceeds with no record")
	}
}

func TestOldLogsAreDeletedOnlyByAFlag(t *testing.T) {
	var o Options
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	o.AddFlags(flags)
	for _, name := range []string{"audit-log-maxage", "audit-log-maxbackup"} {
		if flag := flags.Lookup(name); flag.Value.String() != "0" || flag.DefValue != "0" {
			t.Errorf("--%s is %s by default", name, flag.Value)
		}
	}
}
