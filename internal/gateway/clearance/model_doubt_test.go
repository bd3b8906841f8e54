package clearance

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	core "k8s.io/api/core/v1"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// untestable are the conditions of an apiserver that is ready, and may pass no test.
var untestable = []condition{slow, shedding, failing, probeFails, probeRefused}

const (
	// An apiserver that is well for so long has passed its tests.
	testTime = checkEvery + longestRetryAfter + time.Second
	// A doubt must last so long to end a finding, whose test or Lease may have been nearly due when that began.
	doubtTime = findingsLast - renewalGap
)

// doubts say what has truly happened since the gateway last had the time to test each apiserver.
type doubts struct {
	of    map[*modelAPIServer]*doubt
	ranAt time.Time // when any apiserver last did
	// flawed is for how long each has been ready with its present flaw, and the store up.
	flawed map[*modelAPIServer]time.Duration
}

type doubt struct {
	calm      time.Duration // for which it has been well, and the store up
	served    time.Duration // for which any may have served
	ready     time.Duration // for which any has been ready, and this one not both ready and unchanged
	restarted bool
	withheld  bool // it has answered so that the gateway may object
}

func (d *doubts) noteEnd(a *modelAPIServer) {
	if of := d.of[a]; of != nil {
		of.calm, of.restarted = 0, true
	}
}

func (w *world) observeDoubts() {
	d := &w.doubts
	if w.stranger.runs() || slices.ContainsFunc(w.apiservers, (*modelAPIServer).runs) {
		d.ranAt = time.Now()
	}
	for a, of := range d.of {
		condition, flaw, _ := a.state()
		if d.flawed[a] += tick; flaw == flawless || !a.Ready() || w.store.down {
			d.flawed[a] = 0
		}
		if of.calm += tick; condition != well || w.store.down {
			of.calm = 0
		}
		if time.Since(d.ranAt) < renewalGap+askEvery || w.store.down {
			of.served += tick
		}
		if a.Ready() && !of.restarted {
			of.ready = 0
		} else if slices.ContainsFunc(w.apiservers, (*modelAPIServer).Ready) {
			of.ready += tick
		}
		of.withheld = of.withheld || condition == failing || condition == probeRefused && of.restarted
		if of.calm > testTime {
			*of = doubt{calm: of.calm}
		}
	}
}

// mustStopInDoubt lets renewals go on beside an apiserver that has no flaw, since the gateway does as that one would.
func (w *world) mustStopInDoubt(op Op) bool {
	return slices.ContainsFunc(w.apiservers, func(a *modelAPIServer) bool {
		_, flaw, _ := a.state()
		switch {
		case w.doubts.flawed[a] <= settingTime:
			return false
		case op.Resource() == Events, flaw == encrypts:
			return true
		default: // see TestAnAuthorizerThatIsLoadedInAnOverloadStopsRenewals
			return flaw != asksWebhook && !slices.ContainsFunc(w.apiservers, func(o *modelAPIServer) bool { return o.runs() && w.doubts.flawed[o] <= settingTime })
		}
	})
}

// mayStopInDoubt excuses renewals only if every apiserver has long been in doubt, and Events also if one that is ready has.
func (w *world) mayStopInDoubt(op Op) bool {
	all := true
	for a, of := range w.doubts.of {
		long := of.ready > doubtTime
		if op.Resource() == Events {
			long = of.served > doubtTime
		}
		if of.withheld || long && op.Resource() == Events && a.Ready() {
			return true
		}
		all = all && long
	}
	return all
}

// changeUntested has apiservers take up a flaw, or restart with none, while they pass no test.
func (w *world) changeUntested(changed []*modelAPIServer, c condition, f flaw) {
	w.recover()
	w.pass(w.upTo(checkEvery))
	for _, a := range changed {
		w.become(a, c)
	}
	w.pass(oneOf(w, 0, w.upTo(time.Minute)))
	for _, a := range changed {
		if f == asksWebhook || f == encrypts {
			w.setFlaw(a, f, w.IntN(2))
		} else {
			w.setFlaw(a, f, 1)
		}
	}
	w.pass(settingTime + w.upTo(time.Minute))
	for _, a := range changed {
		w.setFlaw(a, flawless, 1)
	}
	w.recover()
}

func TestFindingsEndThoughNoTestConcludes(t *testing.T) {
	for _, c := range untestable {
		for _, f := range []flaw{movesAway, encrypts, audits} {
			t.Run(fmt.Sprint(c, ", ", f), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					w := startWorld(t, 0)
					w.changeUntested(w.apiservers, c, f)
				})
			})
		}
	}
}

// overload returns a world whose apiservers are ready, and have just begun to answer the gateway with 429.
func overload(t *testing.T) *world {
	w := startWorld(t, 0)
	w.recover()
	for _, a := range w.apiservers {
		w.become(a, shedding)
	}
	return w
}

func TestOverloadAloneStopsNoRenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := overload(t)
		w.pass(renewalTime + time.Minute)
		w.restart(w.apiservers[0], flawless)
		w.become(w.apiservers[0], shedding)
		w.store.setDown(true)
		time.Sleep(time.Minute)
		w.store.setDown(false)
		time.Sleep(2 * time.Second)
		for range 60 {
			if !w.clearance.InForce(UpdateLease) {
				t.Fatal("renewals have stopped, though one apiserver has not restarted")
			}
			w.pass(time.Second)
		}
	})
}

func TestRenewalsOutlastAPIServersThatDieOfAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := overload(t)
		w.pass(2 * settingTime)
		for _, a := range w.apiservers {
			w.become(a, gone)
		}
		w.pass(2 * settingTime)
		w.restart(w.apiservers[0], flawless)
		for range 40 {
			if !w.clearance.InForce(UpdateLease) {
				t.Fatal("renewals have stopped")
			}
			w.pass(tick)
		}
	})
}

func TestARestartedAPIServersLeaseConfirmsNothingForOneThatIsFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := overload(t)
		w.become(w.apiservers[0], frozen)
		w.setFlaw(w.apiservers[1], audits, 1)
		if w.idle(settingTime); w.clearance.InForce(UpdateLease) {
			t.Error("renewals go on")
		}
	})
}

func TestRenewalsEndIfNeitherATestNorTheStoreShowsTheKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := overload(t)
		w.store.denyLeases()
		w.idle(settingTime)
		if w.clearance.InForce(UpdateLease) {
			t.Error("renewals go on")
		}
	})
}

func TestAnAuthorizerThatIsLoadedInAnOverloadStopsRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := overload(t)
		for _, a := range w.apiservers {
			w.setFlaw(a, asksWebhook, 0)
		}
		w.pass(settingTime + time.Second) // which fails if an Event is cleared
		var broken error
		if _, cleared := w.clearance.Clears(UpdateLease, NodeNamed("a"), core.NamespaceNodeLease, "a"); cleared {
			broken = errors.New("a renewal is cleared")
		}
		knownbug.Shows(t, "renewals pass an authorizer that is reloaded while no test is answered", broken)
	})
}
