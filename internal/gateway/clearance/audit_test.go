package clearance

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	core "k8s.io/api/core/v1"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/authentication/user"
)

// auditedWorld has a gateway with a log, whose copy of the policy has one level for everything. So do the apiservers, until a test gives them rules.
func auditedWorld(t *testing.T, level auditapi.Level) *world {
	w, policy := newWorld(t, 0), filepath.Join(t.TempDir(), "policy")
	err := os.WriteFile(policy, []byte("apiVersion: audit.k8s.io/v1\nkind: Policy\nrules: [{level: "+level+"}]"), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	for _, a := range w.apiservers {
		a.levels = map[string]auditapi.Level{"": level}
	}
	w.settings.AuditPolicy, w.settings.Audits = policy, true
	w.startGateway()
	w.idle(checkEvery)
	return w
}

// idle is pass with no write.
func (w *world) idle(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(tick) {
		w.observeUnheard()
	}
}

func (w *world) restartWithRule(namespace string, level auditapi.Level) {
	for _, a := range w.apiservers {
		w.setFlaw(a, flawless, 1)
		a.mu.Lock()
		a.levels[namespace] = level
		a.mu.Unlock()
	}
}

func (w *world) clearsAnEvent() bool {
	_, cleared := w.clearance.Clears(CreateEvent, NodeNamed("a"), "shop", "")
	return cleared
}

// clearsAnEventOnceTested makes a write, which asks for a test.
func (w *world) clearsAnEventOnceTested() bool {
	w.clearsAnEvent()
	w.idle(3 * askEvery)
	return w.clearsAnEvent()
}

func TestANewAuditRuleCountsForAQuietNamespace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := auditedWorld(t, auditapi.LevelNone)
		if !w.clearsAnEventOnceTested() {
			t.Fatal("no Event was cleared")
		}
		w.restartWithRule("other", auditapi.LevelMetadata)
		w.idle(checkEvery)
		if !w.clearsAnEvent() {
			t.Fatal("a restart has Events forwarded at once")
		}
		w.idle(checkEvery)
		w.restartWithRule("shop", auditapi.LevelMetadata)
		for range 3 { // later restarts make no pass newer
			w.idle(settingTime / 3)
			w.restartWithRule("other", auditapi.LevelMetadata)
		}
		w.idle(2 * askEvery)
		if !w.clearance.InForce(CreateEvent) || w.clearsAnEvent() {
			t.Error("an Event that the apiservers log is cleared with no record, or none is cleared")
		}
	})
}

func TestAnUntestedWriteIsNotLeftOutOfTheLogWhileNoAPIServerAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := auditedWorld(t, auditapi.LevelNone)
		for _, a := range w.apiservers {
			w.become(a, gone)
		}
		w.idle(time.Minute)
		if !w.clearance.InForce(CreateEvent) || w.clearsAnEvent() {
			t.Error("an Event is cleared in a namespace that was never tested, or none is cleared")
		}
		for want, groups := range map[auditapi.Level][]string{auditapi.LevelNone: nil, auditapi.LevelMetadata: {"untested"}} {
			terms, cleared := w.clearance.Clears(UpdateLease, &user.DefaultInfo{Name: NodePrefix + "a", Groups: groups}, core.NamespaceNodeLease, "a")
			if !cleared || terms.Audit.Level != want {
				t.Errorf("a renewal with the groups %v is cleared: %t, at the level %s", groups, cleared, terms.Audit.Level)
			}
		}
	})
}

func TestACopyWithALowerLevelIsNotBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := auditedWorld(t, auditapi.LevelMetadata)
		for _, c := range []struct {
			namespace        string
			level            auditapi.Level
			events, renewals bool
		}{
			{"shop", auditapi.LevelMetadata, true, true},
			{"shop", auditapi.LevelRequest, false, true},
			{"shop", auditapi.LevelNone, true, true},
			{"", auditapi.LevelRequestResponse, false, false},
		} {
			w.restartWithRule(c.namespace, c.level)
			w.idle(settingTime)
			if w.clearsAnEventOnceTested() != c.events || w.clearance.ClearsAsARule(UpdateLease) != c.renewals {
				t.Errorf("%+v does not hold", c)
			}
		}
	})
}
