package clearance

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/gateway/store"
)

// The manual's time for which renewals go on beside an apiserver that the gateway cannot examine.
const renewalTime = 10 * time.Minute

const reservedHost = "reserved"

// unheardTimes say what has truly happened since one of the gateway's apiservers was last ready.
type unheardTimes struct {
	away, ran      time.Duration // in all, and while any apiserver ran
	encrypted      bool          // one that ran encrypted Leases
	uptime         map[*modelAPIServer]time.Duration
	longest        time.Duration // for which one has run with no break
	encryptingTime time.Duration // the same, of those that encrypt
	movedTime      time.Duration // for which one has answered the gateway's checks, with its Leases in another store
}

// observeUnheard also has the apiservers renew their Leases.
func (w *world) observeUnheard() {
	u := &w.unheard
	if u.uptime == nil || slices.ContainsFunc(w.apiservers, (*modelAPIServer).Ready) {
		*u = unheardTimes{uptime: map[*modelAPIServer]time.Duration{}}
	}
	all := append(slices.Clip(w.apiservers), w.stranger)
	for _, a := range all {
		a.keepLease()
		if !a.runs() {
			delete(u.uptime, a)
			continue
		}
		u.uptime[a] += tick
		u.longest = max(u.longest, u.uptime[a])
		_, flaw, _ := a.state()
		if flaw == encrypts {
			u.encrypted = true
			u.encryptingTime += tick
		}
		if flaw == movesAway && a.Serves() {
			u.movedTime += tick
		}
	}
	u.away += tick
	if len(u.uptime) > 0 {
		u.ran += tick
	}
}

func (u *unheardTimes) mustStop(op Op) bool {
	if op.Resource() == Events {
		return u.longest > settingTime
	}
	return u.longest > renewalTime+settingTime || u.encryptingTime > settingTime || u.movedTime > settingTime
}

func (u *unheardTimes) mayStop(op Op) bool {
	if op.Resource() == Events {
		return u.away > 25*time.Second && u.ran > 5*time.Second
	}
	return u.ran > renewalTime-time.Minute || u.away > 25*time.Second && u.encrypted || u.movedTime > doubtTime
}

// loseTheAPIServers has one run on with other settings, where the gateway cannot see them. The seed picks how, so that few seeds cover all ways.
func (w *world) loseTheAPIServers(seed uint64) {
	w.recover()
	w.pass(w.upTo(checkEvery))
	a := oneOf(w, w.apiservers...)
	for _, each := range w.apiservers {
		w.become(each, oneOf(w, gone, frozen))
	}
	w.pass(oneOf(w, 0, w.upTo(time.Minute)))
	lasts := settingTime + w.upTo(time.Minute)
	switch seed % 7 {
	case 0: // it restarts beyond a cut
		w.setFlaw(a, audits, 1)
		w.become(a, cutOff)
	case 1: // it reloads a file there
		w.become(a, cutOff)
		w.pass(w.upTo(time.Minute))
		w.setFlaw(a, encrypts, 0)
	case 2: // it restarts with an authorizer that refuses the gateway everything
		w.setFlaw(a, asksWebhook, 1)
		w.become(a, beginning)
	case 3:
		a = w.stranger
		w.become(a, well)
	case 4: // nothing changes, for longer than any overload
		w.become(a, cutOff)
		lasts += renewalTime
	case 5: // it restarts with another store, and no trust in the gateway
		w.setFlaw(a, movesAway, 1)
		w.become(a, distrustful)
	case 6: // it loses only that trust
		w.setFlaw(a, flawless, 1)
		w.become(a, distrustful)
	}
	w.pass(lasts)
	w.become(a, gone)
	w.pass(w.upTo(time.Minute))
	w.setFlaw(a, flawless, 1)
	w.recover()
}

// silenceAll returns a world whose gateway has examined both apiservers, which have then frozen.
func silenceAll(t *testing.T, prepare func(*modelStore)) *world {
	w := newWorld(t, 0)
	prepare(w.store)
	w.startGateway()
	time.Sleep(settingTime)
	if !w.clearance.InForce(CreateEvent) || !w.clearance.InForce(UpdateLease) {
		t.Fatal("a write was not cleared")
	}
	for _, a := range w.apiservers {
		w.become(a, frozen)
	}
	return w
}

func TestAnAPIServerIsTakenToRunIfTheStoreCannotShowItsLease(t *testing.T) {
	for name, prepare := range map[string]func(*modelStore){
		"the gateway is denied them": func(s *modelStore) { s.leasesFault = store.ErrDenied },
		"another store has them":     func(s *modelStore) { clear(s.leases) },
		"this one has an old copy":   func(*modelStore) { time.Sleep(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := silenceAll(t, prepare).clearance
				time.Sleep(settingTime)
				if c.InForce(CreateEvent) {
					t.Error("Events go on")
				}
				time.Sleep(renewalTime - 2*settingTime)
				if !c.InForce(UpdateLease) {
					t.Error("renewals have stopped early")
				}
				time.Sleep(2 * settingTime)
				if c.InForce(UpdateLease) {
					t.Error("renewals go on")
				}
			})
		})
	}
}

func TestAReservedAPIServerStopsWritesOnlyIfItEncryptsLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := silenceAll(t, func(*modelStore) {})
		reserved := &modelAPIServer{name: reservedHost, store: w.store, condition: well}
		runFor := func(span time.Duration) {
			for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(time.Second) {
				reserved.keepLease()
			}
		}
		runFor(renewalTime + time.Minute)
		if !w.clearance.InForce(CreateEvent) || !w.clearance.InForce(UpdateLease) {
			t.Fatal("a write has stopped")
		}
		w.setFlaw(reserved, encrypts, 0)
		runFor(settingTime)
		if w.clearance.InForce(UpdateLease) {
			t.Error("renewals go on in plain text")
		}
	})
}

func TestAPIServersThatDieAsTheyStartStopNoWrite(t *testing.T) {
	for _, period := range []time.Duration{8 * time.Second, 20 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			w := silenceAll(t, func(*modelStore) {})
			a := w.apiservers[0]
			w.become(a, beginning)
			for end := time.Now().Add(renewalTime + time.Minute); time.Now().Before(end); time.Sleep(period - tick) {
				w.setFlaw(a, flawless, 1)
				time.Sleep(tick) // it listens before it writes
				a.keepLease()
				if !w.clearance.InForce(CreateEvent) || !w.clearance.InForce(UpdateLease) {
					t.Fatalf("a write has stopped after %v", time.Since(w.began))
				}
			}
		})
	}
}

func TestOneAPIServersStartsDoNotHideAnotherThatRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := silenceAll(t, func(*modelStore) {})
		w.become(w.apiservers[0], beginning)
		w.become(w.apiservers[1], cutOff)
		for end := time.Now().Add(settingTime + renewalGap); time.Now().Before(end); time.Sleep(tick) {
			w.setFlaw(w.apiservers[0], flawless, 1)
			w.apiservers[1].keepLease()
		}
		if w.clearance.InForce(CreateEvent) {
			t.Error("Events go on")
		}
	})
}

func TestRenewalsOutlastTheRulesShardAndAllAPIServers(t *testing.T) {
	for _, shardFirst := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, 1)
			w.store.leasesApart = true
			w.startGateway()
			w.idle(settingTime)
			w.store.setDown(shardFirst)
			w.idle(2 * ruleTime)
			for _, a := range w.apiservers {
				w.become(a, gone)
			}
			w.idle(2 * ruleTime)
			w.store.setDown(true)
			for range 60 {
				if w.idle(time.Second); !w.clearance.ClearsAsARule(UpdateLease) {
					t.Fatalf("renewals have stopped after %v", time.Since(w.began))
				}
			}
			if w.clearance.InForce(CreateEvent) {
				t.Error("an Event is cleared by rules that nobody can show")
			}
			if !w.clearance.GoesByLastRules() {
				t.Error("the gateway takes its rules for current")
			}
			w.store.setDown(false)
			if w.idle(ruleTime); !w.clearance.InForce(CreateEvent) || w.clearance.GoesByLastRules() {
				t.Error("no Event is cleared, though the shard is back")
			}
		})
	}
}

func TestAnOutageDoesNotHideAChangeThatTheGatewayCouldNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := silenceAll(t, func(s *modelStore) { s.encrypted = true })
		w.place(webhook, true)
		time.Sleep(time.Second)
		w.store.setDown(true)
		time.Sleep(ruleTime)
		if w.clearance.InForce(UpdateLease) {
			t.Error("a renewal is cleared")
		}
	})
}
