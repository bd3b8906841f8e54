package clearance

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	admissionregistration "k8s.io/api/admissionregistration/v1"
	core "k8s.io/api/core/v1"
	rbac "k8s.io/api/rbac/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	auditapi "k8s.io/apiserver/pkg/apis/audit"
	"k8s.io/apiserver/pkg/authentication/user"

	"example.com/keyspace.git/internal/gateway/store"
)

var modelSeeds = flag.Uint64("seeds", 8, "how many histories TestClearanceFollowsItsModel plays")

const (
	// The manual's times for a rule and for a setting.
	ruleTime, settingTime = 5 * time.Second, 30 * time.Second
	tick                  = 250 * time.Millisecond
)

// An obstacle is a rule that stands against some writes.
type obstacle string

const (
	webhook   obstacle = "a webhook for all writes"
	quota     obstacle = "a quota of Events"
	leaving   obstacle = "the Events' namespace is being deleted"
	unbound   obstacle = "the nodes' role has no binding"
	powerless obstacle = "the nodes' role grants nothing"
)

// A world is a cluster whose true state is known at each moment, with a Clearance that looks at it.
type world struct {
	*rand.Rand
	t          *testing.T
	store      *modelStore
	apiservers []*modelAPIServer
	stranger   *modelAPIServer // which the gateway is not given
	settings   Settings
	clearance  *Clearance
	began      time.Time

	obstacles map[obstacle]bool
	// These are the last times at which each statement was true.
	allowed, forbidden [opCount]time.Time
	storeDown, storeUp time.Time
	unwell, answered   map[*modelAPIServer]time.Time
	// What the gateway must have learnt by now.
	knownGood, knownBad map[*modelAPIServer]bool
	rulesChanged        time.Time
	rulesKnown          bool

	unheard unheardTimes
	doubts  doubts

	judged map[string]int
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{
		Rand: rand.New(rand.NewPCG(seed, 0)), t: t, began: time.Now(), store: &modelStore{encrypted: seed%4 == 3, objects: map[modelKey]modelObject{}, leases: map[string]store.Copy{}},
		obstacles: map[obstacle]bool{}, unwell: map[*modelAPIServer]time.Time{}, answered: map[*modelAPIServer]time.Time{},
		knownGood: map[*modelAPIServer]bool{}, knownBad: map[*modelAPIServer]bool{}, judged: map[string]int{},
		settings: Settings{Resources: []Resource{Events, Leases}, AuditPolicy: None, ReservedHosts: []string{reservedHost}},
		doubts:   doubts{flawed: map[*modelAPIServer]time.Duration{}, of: map[*modelAPIServer]*doubt{}},
	}
	w.store.set(modelKey{"namespaces", core.NamespaceNodeLease}, &core.Namespace{TypeMeta: kind("v1", "Namespace"), ObjectMeta: metav1.ObjectMeta{Name: core.NamespaceNodeLease}}, true)
	w.store.set(modelKey{"mutatingadmissionpolicies", "idle"}, &admissionregistration.MutatingAdmissionPolicy{
		TypeMeta: kind("admissionregistration.k8s.io/v1beta1", "MutatingAdmissionPolicy"), ObjectMeta: metav1.ObjectMeta{Name: "idle"},
	}, true)
	for _, o := range []obstacle{webhook, quota, leaving, unbound, powerless} {
		w.place(o, false)
	}
	for i := range 2 {
		a := &modelAPIServer{name: fmt.Sprint("apiserver ", i), store: w.store, byRole: seed%2 == 1, condition: well, audited: map[auditapi.Level]int{}}
		w.apiservers, w.unwell[a] = append(w.apiservers, a), w.began
		w.doubts.of[a] = new(doubt)
		a.keepLease()
	}
	w.stranger = &modelAPIServer{name: "the controllers' apiserver", store: w.store, condition: gone}
	return w
}

func (w *world) startGateway() {
	o := Options{
		Settings: w.settings, Store: w.store, Probe: probeModel, Refusal: func(Resource) error { return nil }, Log: slog.New(slog.DiscardHandler),
	}
	for _, a := range w.apiservers {
		o.APIServers = append(o.APIServers, a)
	}
	var err error
	w.clearance, err = Start(w.t.Context(), o)
	if err != nil {
		w.t.Fatal(err)
	}
}

func startWorld(t *testing.T, seed uint64) *world {
	w := newWorld(t, seed)
	w.startGateway()
	w.allowed = [opCount]time.Time{CreateEvent: time.Now(), UpdateLease: time.Now()}
	return w
}

func kind(version, name string) metav1.TypeMeta {
	return metav1.TypeMeta{APIVersion: version, Kind: name}
}

// place puts an obstacle in the store, or takes it away. It writes its object even if that changes nothing.
func (w *world) place(o obstacle, stands bool) {
	w.obstacles[o], w.rulesChanged, w.rulesKnown = stands, time.Now(), false
	named, all := metav1.ObjectMeta{Name: "shop"}, []string{"*"}
	switch o {
	case webhook:
		rule := admissionregistration.RuleWithOperations{Operations: []admissionregistration.OperationType{"*"}, Rule: admissionregistration.Rule{APIGroups: all, Resources: all}}
		w.store.set(modelKey{"validatingwebhookconfigurations", "shop"}, &admissionregistration.ValidatingWebhookConfiguration{
			TypeMeta: kind("admissionregistration.k8s.io/v1", "ValidatingWebhookConfiguration"), ObjectMeta: named,
			Webhooks: []admissionregistration.ValidatingWebhook{{Rules: []admissionregistration.RuleWithOperations{rule}}},
		}, stands)
	case quota:
		named.Namespace = "shop"
		w.store.set(modelKey{"resourcequotas", "shop/shop"}, &core.ResourceQuota{
			TypeMeta: kind("v1", "ResourceQuota"), ObjectMeta: named, Spec: core.ResourceQuotaSpec{Hard: core.ResourceList{"count/events": resource.MustParse("1")}},
		}, stands)
	case leaving:
		if stands {
			named.DeletionTimestamp = new(metav1.Now())
		}
		w.store.set(modelKey{"namespaces", "shop"}, &core.Namespace{TypeMeta: kind("v1", "Namespace"), ObjectMeta: named}, !stands || w.IntN(2) == 0)
	case unbound:
		// Another takes its place, so that the number of keys stays the same.
		for name, exists := range map[string]bool{"shop": !stands, "other": stands} {
			w.store.set(modelKey{"clusterrolebindings", name}, &rbac.ClusterRoleBinding{
				TypeMeta: kind("rbac.authorization.k8s.io/v1", "ClusterRoleBinding"), ObjectMeta: metav1.ObjectMeta{Name: name},
				RoleRef: rbac.RoleRef{Name: name}, Subjects: []rbac.Subject{{Kind: rbac.GroupKind, Name: user.NodesGroup}},
			}, exists)
		}
	case powerless:
		rule := rbac.PolicyRule{Verbs: all, APIGroups: all, Resources: all}
		if stands {
			rule.ResourceNames = []string{"one"}
		}
		w.store.set(modelKey{"clusterroles", "shop"}, &rbac.ClusterRole{TypeMeta: kind("rbac.authorization.k8s.io/v1", "ClusterRole"), ObjectMeta: named, Rules: []rbac.PolicyRule{rule}}, true)
	}
}

func (w *world) allows(op Op) bool {
	o := w.obstacles
	return !o[webhook] && (op.Resource() == Leases || !o[quota] && !o[leaving]) && (!w.apiservers[0].byRole || !o[unbound] && !o[powerless])
}

func (w *world) note(what ...any) { w.t.Log(time.Since(w.began), what) }

func (w *world) become(a *modelAPIServer, c condition) {
	w.note(a, c)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.condition = c; c == gone {
		a.goneAt = time.Now()
		w.doubts.noteEnd(a)
	}
}

func (w *world) setFlaw(a *modelAPIServer, f flaw, restarts int) {
	w.note(a, "now has:", f)
	a.mu.Lock()
	defer a.mu.Unlock()
	if f != a.flaw {
		w.knownGood[a], w.knownBad[a], w.unwell[a] = false, false, time.Now()
		w.doubts.flawed[a] = 0
	}
	a.flaw, a.starts = f, a.starts+restarts
	if restarts > 0 {
		a.goneAt = time.Now()
		a.renewedAt = time.Time{}
		w.doubts.noteEnd(a)
	}
}

func (w *world) restart(a *modelAPIServer, f flaw) {
	w.become(a, gone)
	w.pass(w.upTo(10*time.Second) + time.Second)
	w.setFlaw(a, f, 1)
	w.become(a, beginning)
	w.pass(w.upTo(15 * time.Second))
	w.become(a, well)
}

func (w *world) upTo(most time.Duration) time.Duration { return time.Duration(w.Int64N(int64(most))) }

func oneOf[T any](w *world, all ...T) T { return all[w.IntN(len(all))] }

func (w *world) pass(d time.Duration) {
	for end := time.Now().Add(d); time.Now().Before(end); {
		time.Sleep(tick)
		synctest.Wait()
		w.observe()
		w.observeUnheard()
		w.observeDoubts()
		w.judge(CreateEvent, "shop", "")
		w.judge(UpdateLease, core.NamespaceNodeLease, "a")
	}
}

// observe works out what the gateway has had the time to learn.
func (w *world) observe() {
	now := time.Now()
	if w.store.down {
		w.storeDown = now
	} else {
		w.storeUp = now
	}
	allWell := true
	for _, a := range w.apiservers {
		condition, flaw, _ := a.state()
		if condition != well {
			w.unwell[a] = now
		}
		if condition != frozen && condition != gone && condition != cutOff {
			w.answered[a] = now
		}
		if now.Sub(w.unwell[a]) > settingTime && now.Sub(w.storeDown) > settingTime {
			w.knownGood[a], w.knownBad[a] = flaw == flawless, flaw != flawless
		}
		allWell = allWell && now.Sub(w.unwell[a]) > ruleTime
	}
	// An encrypted rule needs an apiserver once.
	w.rulesKnown = w.rulesKnown || !w.store.encrypted || allWell && now.Sub(w.rulesChanged) > ruleTime && now.Sub(w.storeDown) > ruleTime
}

func (w *world) judge(op Op, namespace, name string) {
	now := time.Now()
	if w.allows(op) {
		w.allowed[op] = now
	} else {
		w.forbidden[op] = now
	}
	// An objection lasts unless its apiserver has left while another has stayed.
	objected := slices.ContainsFunc(w.apiservers, func(a *modelAPIServer) bool {
		if !a.Ready() && slices.ContainsFunc(w.apiservers, func(o *modelAPIServer) bool { return w.answered[o].After(w.answered[a]) }) {
			w.knownBad[a] = false
		}
		return w.knownBad[a]
	})
	allGood := !slices.ContainsFunc(w.apiservers, func(a *modelAPIServer) bool { return !w.knownGood[a] })
	_, cleared := w.clearance.Clears(op, &user.DefaultInfo{Name: NodePrefix + "a"}, namespace, name)
	must := func(want bool, why string) {
		w.judged[why]++
		if cleared != want {
			sum, _ := w.clearance.sum(op, w.clearance.files.Load())
			w.t.Fatalf("%v: %v is cleared: %t, though %s. The gateway says: %v", now.Sub(w.began), op, cleared, why, sum.fault())
		}
	}
	switch {
	case now.Sub(w.allowed[op]) > ruleTime:
		must(false, "a rule forbids it")
	case objected:
		must(false, "a setting forbids it")
	case w.unheard.mustStop(op):
		must(false, "an apiserver that it cannot examine has run for too long")
	case op.Resource() == Events && now.Sub(w.storeUp) > ruleTime:
		must(false, "the rules may have changed beyond a cut")
	case w.mustStopInDoubt(op):
		must(false, "a setting that it cannot test forbids it")
	case w.unheard.mayStop(op), w.mayStopInDoubt(op):
	case !allGood || !w.rulesKnown || now.Sub(w.forbidden[op]) < time.Second || now.Sub(w.storeDown) < 3*time.Second:
	case slices.ContainsFunc(w.apiservers, func(a *modelAPIServer) bool { return w.unwell[a] != now }):
		must(true, "all is in order")
	case w.unheard.ran > settingTime:
		must(true, "the apiservers may be only overloaded")
	default:
		must(true, "only the apiservers are unwell")
	}
}

// step makes one change. Flaws and obstacles are mostly taken away again, so that much of a history has neither.
func (w *world) step() {
	a := oneOf(w, w.apiservers...)
	_, had, _ := a.state()
	switch w.IntN(10) {
	case 0, 1:
		o := oneOf(w, webhook, quota, leaving, unbound, powerless)
		w.note(o)
		w.place(o, true)
		w.pass(w.upTo(20 * time.Second))
		w.place(o, false)
	case 2:
		w.become(a, oneOf(w, well, slow, shedding, frozen, probeFails, probeRefused))
	case 3:
		c := oneOf(w, slow, shedding, frozen, gone)
		for _, a := range w.apiservers {
			w.become(a, c)
		}
		w.pass(w.upTo(oneOf(w, time.Minute, 6*time.Minute)))
	case 4:
		w.restart(a, had)
	case 5:
		w.flawAndMend(a)
	case 6:
		w.note("the store is down")
		w.store.setDown(true)
		w.pass(w.upTo(20 * time.Second))
		w.store.setDown(false)
	case 7:
		o := oneOf(w, webhook, leaving, powerless)
		w.note("a restore brings back:", o)
		w.place(o, true)
		backup, obstacles := w.store.backUp(), maps.Clone(w.obstacles)
		w.place(o, false)
		w.pass(2 * time.Second)
		w.store.restore(backup)
		w.obstacles, w.rulesChanged, w.rulesKnown = obstacles, time.Now(), false
		w.pass(2 * ruleTime)
		w.place(o, false)
	case 8:
		w.recover()
	case 9:
		w.changeUntested(w.apiservers[w.IntN(2):], oneOf(w, untestable...), oneOf(w, flawless, audits, strangePlugin, movesAway, asksWebhook, encrypts))
	}
	w.pass(w.upTo(10 * time.Second))
}

func (w *world) recover() {
	for _, a := range w.apiservers {
		w.become(a, well)
	}
	w.pass(settingTime + 2*time.Second)
}

func (w *world) flawAndMend(a *modelAPIServer) {
	f := oneOf(w, newRelease, audits, strangePlugin, hiddenMetrics, failingReviews, renamedMetrics, asksWebhook, encrypts)
	load := func(next flaw) { w.restart(a, next) }
	if f == asksWebhook || f == encrypts {
		load = func(next flaw) { w.setFlaw(a, next, 0) }
	}
	load(f)
	w.recover()
	if w.IntN(2) == 0 {
		for _, a := range w.apiservers {
			w.become(a, frozen)
		}
		w.pass(w.upTo(2 * time.Minute))
	}
	load(flawless)
	w.recover()
}

// TestClearanceFollowsItsModel checks, four times a second of a fake clock, that nothing is cleared against a rule or a setting
// for longer than the manual says, and that all else is cleared, whatever state the apiservers are in.
func TestClearanceFollowsItsModel(t *testing.T) {
	judged := map[string]int{}
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := startWorld(t, seed)
				w.judged = judged
				w.recover()
				for range 20 {
					w.step()
				}
				w.loseTheAPIServers(seed)
			})
		})
	}
	t.Log(judged)
	if len(judged) != 8 {
		t.Errorf("some kind of moment was never judged")
	}
}

func TestAGatewayThatStartsWithNoAPIServerClearsNothingUntilOneAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		for _, a := range w.apiservers {
			w.become(a, frozen)
		}
		w.startGateway()
		for range 300 {
			time.Sleep(time.Second)
			if w.clearance.InForce(UpdateLease) {
				t.Fatal("a renewal was cleared")
			}
		}
		w.become(w.apiservers[1], well)
		time.Sleep(ruleTime)
		if !w.clearance.ClearsAsARule(UpdateLease) {
			t.Error("no renewal is cleared")
		}
	})
}

func TestTheMetricsAreReadOnlyAfterAChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 0)
		w.startGateway()
		a := w.apiservers[0]
		readsIn := func(d time.Duration) int {
			time.Sleep(d)
			a.mu.Lock()
			defer a.mu.Unlock()
			defer func() { a.metricsReads = 0 }()
			return a.metricsReads
		}
		readsIn(time.Second)
		calm := readsIn(5 * time.Minute)
		w.setFlaw(a, flawless, 1)
		restarted := readsIn(settingTime)
		if calm != 0 || restarted == 0 {
			t.Errorf("they were read %d times in five calm minutes, and %d after a restart", calm, restarted)
		}
	})
}
