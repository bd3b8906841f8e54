package clearance

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/store"
)

// No goroutine watches the stalls of these tests, so each long sleep is one.

func TestTheLastRulesOutlastAStallButNoOtherGap(t *testing.T) {
	for _, stalls := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			m := &mirror[bool]{stalls: newStalls()}
			m.learn(time.Now(), nil)
			for end := time.Now().Add(outageShowsWithin + time.Second); time.Now().Before(end); time.Sleep(tick) {
				if !stalls {
					m.stalls.since(time.Now())
				}
			}
			if m.hold(time.Now()); (m.evidence(Leases).fault() == nil) != stalls {
				t.Errorf("with a stall: %t, the rules' fault is %v", stalls, m.evidence(Leases).fault())
			}
		})
	}
}

func TestTheLastRulesDoNotOutlastAPauseOfTheWholeGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &mirror[bool]{stalls: newStalls()}
		m.learn(time.Now(), nil)
		time.Sleep(30 * time.Second)
		if m.hold(time.Now()); m.evidence(Leases).fault() == nil {
			t.Error("rules that may have changed meanwhile still hold")
		}
	})
}

func TestAStallEndsEventsOnlyIfAnAPIServerServedInIt(t *testing.T) {
	for _, condition := range []condition{gone, cutOff} {
		synctest.Test(t, func(t *testing.T) {
			var key encryption.ID
			a := &modelAPIServer{name: "a", store: &modelStore{leases: map[string]store.Copy{}}, condition: well}
			c := newClock(nil, newStalls())
			read := func() {
				leases, err := a.store.APIServerLeases(t.Context())
				c.learn(time.Now(), leases, key, err)
				c.advance(absent)
			}
			passed := c.now()
			ended := func() bool { return c.lapse(Events, passed, passed, key) != nil }
			a.keepLease()
			read()
			a.condition = condition
			time.Sleep(settingTime)
			a.keepLease()
			if c.advance(absent); !ended() {
				t.Errorf("%s: Events go on before the store has shown anything", condition)
			}
			if read(); ended() != a.runs() {
				t.Errorf("%s: Events have ended: %t", condition, ended())
			}
			time.Sleep(eventsStopAfter)
			c.advance(absent)
			if read(); !ended() {
				t.Errorf("%s: Events go on with no end", condition)
			}
		})
	}
}
