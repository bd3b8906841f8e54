package clearance

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"

	"k8s.io/apimachinery/pkg/runtime/schema"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A selectiveAPIServer has an audit policy that logs the requests of one user or group, and nothing else.
type selectiveAPIServer struct {
	*modelAPIServer
	subject string
}

func (a selectiveAPIServer) Feign(_ context.Context, who user.Info, _, _ string) error {
	level := auditapi.LevelNone
	if who.GetName() == a.subject || slices.Contains(who.GetGroups(), a.subject) {
		level = auditapi.LevelMetadata
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.audited[level]++
	return nil
}

// leavesEventUnlogged reports whether a gateway whose copy of that policy logs nothing would write node a's Event itself.
func leavesEventUnlogged(t *testing.T, subject string) (cleared bool) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		w.settings.AuditPolicy, w.settings.Audits = filepath.Join(t.TempDir(), "policy"), true
		err := os.WriteFile(w.settings.AuditPolicy, []byte("apiVersion: audit.k8s.io/v1\nkind: Policy\nrules: [{level: None}]"), 0o600)
		if err != nil {
			t.Fatal(err)
		}
		o := Options{
			Settings: w.settings, Store: w.store, Refusal: func(Resource) error { return nil }, Log: slog.New(slog.DiscardHandler),
			Probe: func(context.Context, APIServer, schema.GroupResource) error { return nil },
		}
		for _, a := range w.apiservers {
			a.audited[auditapi.LevelNone] = 1
			o.APIServers = append(o.APIServers, selectiveAPIServer{a, subject})
		}
		if w.clearance, err = Start(t.Context(), o); err != nil {
			t.Fatal(err)
		}
		w.idle(settingTime)
		cleared = w.clearsAnEventOnceTested()
	})
	return cleared
}

func TestACopyThatLacksARuleForOneNodeIsNotBelieved(t *testing.T) {
	if !leavesEventUnlogged(t, "administrators") {
		t.Error("an Event that no rule logs is forwarded")
	}
	if leavesEventUnlogged(t, user.NodesGroup) {
		t.Error("a rule for all nodes is missed")
	}
	var unlogged error
	if leavesEventUnlogged(t, NodeNamed("a").GetName()) {
		unlogged = errors.New("the node's Event is written directly, and so is in no log")
	}
	knownbug.Shows(t, "a gateway believes a copy of the audit policy that lacks a rule which names a node", unlogged)
}
