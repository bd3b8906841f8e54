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
	ago   time.Duration
}

func (s probedServer) Ready() bool { return s.ready }

func (probedServer) String() string { return "an apiserver" }

func TestEveryReadyAPIServerMustHaveShownTheGatewaysKey(t *testing.T) {
	current, behind := probedServer{ready: true, key: newKey}, probedServer{ready: true, key: oldKey}
	busy, silent := probedServer{ready: true, key: newKey, ago: time.Hour}, probedServer{key: newKey, ago: time.Hour}
	for name, c := range map[string]struct {
		key            encryption.ID
		apiservers     []probedServer
		events, leases error
	}{
		"all have":                         {newKey, []probedServer{current, current}, nil, nil},
		"one has only shown the last":      {newKey, []probedServer{current, behind}, errKeyUntested, errKeyUntested},
		"and that one is down":             {newKey, []probedServer{current, {key: oldKey}}, nil, nil},
		"the gateway no longer encrypts":   {noKey, []probedServer{{ready: true}, behind}, errKeyUntested, errKeyUntested},
		"one is too busy for probes":       {newKey, []probedServer{current, busy}, errKeyLapsed, nil},
		"the same, with no encryption":     {noKey, []probedServer{{ready: true, ago: time.Hour}}, nil, nil},
		"all are silent":                   {newKey, []probedServer{silent}, nil, nil},
		"and the gateway's key is changed": {oldKey, []probedServer{silent}, errKeyUntested, errKeyUntested},
	} {
		for op, want := range map[Op]error{CreateEvent: c.events, UpdateLease: c.leases} {
			clearance, passed := new(Clearance), finding{passed: true}
			for _, server := range c.apiservers {
				i := &inspector{server: server, heardAt: time.Now(), general: passed}
				i.findings[op] = opFindings{permitted: passed, stored: passed, plugins: passed, ordered: passed, key: keyTest{server.key, time.Now().Add(-server.ago)}}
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
		c, revision := new(cutoff), int64(0)
		renew := func(value []byte) {
			revision++
			c.learn(map[string]store.Copy{"a": {Value: value, Revision: revision}}, oldKey)
		}
		want := func(when string, key encryption.ID, want error) {
			got := c.leaseKeys.fault(Leases, key)
			if !errors.Is(got, want) || c.leaseKeys.fault(Events, key) != nil {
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
		want("after it has left", oldKey, nil)
	})
}
