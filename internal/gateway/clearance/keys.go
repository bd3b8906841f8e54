package clearance

import (
	"errors"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/encryption"
)

// The gateway writes only with a key that every ready apiserver has itself been seen to write with. So it stores nothing that is harder to
// read than an apiserver's own writes, and it gives an old key up soon after they do. See journal/encrypting-direct-writes.md.

const (
	// An apiserver shows no sign when it takes up another key, so encrypted resources are probed this often.
	probeKeyEvery = 5 * time.Second
	// An apiserver's own Lease under another key counts for this long, which is until it should have been renewed.
	otherKeyCounts = longestRenewalGap
)

var (
	errKeyUntested = errors.New("it has yet to show that it writes with the gateway's present key, or with none if that has none")
	errKeyLapsed   = errors.New("it has not lately shown which key it encrypts them with")
	errOtherKey    = errors.New("the store shows that an apiserver does not encrypt its own Lease with the gateway's key")
)

// A keyTest says with which key the gateway compared an apiserver's writes, when a probe last concluded.
type keyTest struct {
	id encryption.ID
	at time.Time
}

// fault says why the probe does not vouch for a key.
//
// For Events the result lapses while the apiserver is ready, or else probes that keep failing would let an old key be used for good.
// Renewals must outlast an apiserver that is too busy to be probed. There the apiservers' own Leases show a new key: see leaseKeys.
func (t keyTest) fault(resource Resource, key encryption.ID, ready bool) error {
	switch {
	case t.id != key:
		return errKeyUntested
	case key != encryption.ID{} && resource == Events && ready && time.Since(t.at) > eventsStopAfter:
		return errKeyLapsed
	default:
		return nil
	}
}

// leaseKeys remembers which apiservers have lately renewed their own Leases with another key than the gateway's. It is safe for concurrent use.
type leaseKeys struct {
	mu     sync.Mutex
	others map[string]keyTest // by the Lease's name: the gateway's key then, and when the renewal was seen
}

func (l *leaseKeys) learn(lease string, ours encryption.ID, same bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if same {
		delete(l.others, lease)
		return
	}
	if l.others == nil {
		l.others = map[string]keyTest{}
	}
	l.others[lease] = keyTest{ours, time.Now()}
}

func (l *leaseKeys) fault(resource Resource, key encryption.ID) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	for lease, seen := range l.others {
		switch {
		case time.Since(seen.at) > otherKeyCounts:
			delete(l.others, lease)
		case resource == Leases && seen.id == key:
			return errOtherKey
		}
	}
	return nil
}
