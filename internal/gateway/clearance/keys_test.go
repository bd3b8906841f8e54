package clearance

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/store"
)

var noKey, oldKey, newKey = encryption.ID{}, encryption.ID{1}, encryption.ID{2}

// A probedServer has passed all checks, the probe with the given key.
type probedServer struct {
	APIServer
	ready bool
	key   encryption.ID
	ago   time.Duration // by the clock for Events
}

func (s probedServer) Ready() bool { return s.ready }

func (probedServer) GoneAt() time.Time { return time.Time{} }

func (probedServer) String() string { return "an apiserver" }

func TestEveryReadyAPIServerMustHaveShownTheGatewaysKey(t *testing.T) {
	current, behind := probedServer{ready: true, key: newKey}, probedServer{ready: true, key: oldKey}
	busy, silent := probedServer{ready: true, key: newKey, ago: time.Hour}, probedServer{key: newKey}
	for name, c := range map[string]struct {
		key            encryption.ID
		apiservers     []probedServer
		events, leases error
	}{
		"all have":                         {newKey, []probedServer{current, current}, nil, nil},
		"one has only shown the last":      {newKey, []probedServer{current, behind}, errKeyUntested, errKeyUntested},
		"and that one is down":             {newKey, []probedServer{current, {key: oldKey}}, nil, nil},
		"the gateway no longer encrypts":   {noKey, []probedServer{{ready: true}, behind}, errKeyUntested, errKeyUntested},
		"one is too busy for probes":       {newKey, []probedServer{current, busy}, errLapsed, nil},
		"the same, with no encryption":     {noKey, []probedServer{{ready: true, ago: time.Hour}}, errLapsed, nil},
		"all are silent":                   {newKey, []probedServer{silent}, nil, nil},
		"and the gateway's key is changed": {oldKey, []probedServer{silent}, errKeyUntested, errKeyUntested},
	} {
		for op, want := range map[Op]error{CreateEvent: c.events, UpdateLease: c.leases} {
			clearance, passed := new(Clearance), finding{passed: true}
			for _, server := range c.apiservers {
				i := &inspector{server: server, clock: newClock(nil, newStalls()), heardAt: time.Now(), readySince: time.Now().Add(-server.ago), general: passed}
				i.clock.present.served = server.ago
				i.clock.noteContact()
				i.findings[op] = opFindings{permitted: passed, stored: passed, plugins: passed, ordered: passed, key: server.key}
				i.policy.Store(new(auditPolicy))
				clearance.inspectors = append(clearance.inspectors, i)
			}
			_, err := clearance.judgeAPIServers(op, new(rules), c.key)
			if !errors.Is(err, want) {
				t.Errorf("%s, %v: %v", name, op, err)
			}
		}
	}
}

func TestAnAPIServersOwnLeaseUnderAnotherKeyStopsRenewals(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, revision := newClock(nil, newStalls()), int64(0)
		tested := c.now()
		time.Sleep(time.Second)
		renew := func(value []byte) {
			revision++
			c.learn(time.Now(), map[string]store.Copy{"a": {Value: value, Revision: revision}}, oldKey, nil)
		}
		want := func(when string, key encryption.ID, want error) {
			got := c.lapse(Leases, tested, moment{}, key)
			if !errors.Is(got, want) || c.lapse(Events, tested, moment{}, key) != nil {
				t.Errorf("%s: %v", when, got)
			}
		}
		renew(nil)
		want("with a Lease that may be of any age", oldKey, nil)
		renew(nil)
		want("after a renewal under another key", oldKey, errOtherKey)
		want("once the gateway has another key too", newKey, nil)
		renew([]byte("under the gateway's key"))
		want("after the apiserver has gone back", oldKey, nil)
		renew(nil)
		time.Sleep(otherKeyCounts + time.Second)
		want("after it has stopped, with no test since", oldKey, errOtherKey)
		tested = c.now()
		want("after it has left", oldKey, nil)
	})
}
