package store

import (
	"errors"
	"sync"
	"time"
)

const (
	// keysPerLease is kube-apiserver's limit, which keeps each expiry small.
	keysPerLease = 1000
	// kube-apiserver grants a twentieth more than its --event-ttl, up to a minute, and uses the lease for that long.
	sparePart  = 21
	longestUse = 10 * time.Second
)

// ttlLeases shares out TTL leases among writes. It asks for the next when a tenth of one is used, so that a flood does not wait for grants.
type ttlLeases struct {
	grant func(seconds int64) (id int64, err error)

	mu            sync.Mutex
	seconds       int64
	current, next ttlLease
	asking        *asking // nil unless a grant is under way
}

type ttlLease struct {
	id    int64
	room  int // for keys
	until time.Time
}

func (l ttlLease) usable(now time.Time) bool { return l.room > 0 && !now.After(l.until) }

type asking struct {
	done chan struct{}
	err  error
}

func (t *ttlLeases) set(seconds int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if seconds != t.seconds {
		t.seconds, t.current, t.next = seconds, ttlLease{}, ttlLease{}
	}
}

// take returns the lease for one write, or 0 if writes have none.
func (t *ttlLeases) take(now time.Time) (id int64, err error) {
	for {
		id, wait := t.tryTake(now)
		if wait == nil {
			return id, nil
		}
		if <-wait.done; wait.err != nil {
			return 0, wait.err
		}
	}
}

func (t *ttlLeases) tryTake(now time.Time) (id int64, wait *asking) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seconds == 0 {
		return 0, nil
	}
	if !t.current.usable(now) {
		t.current, t.next = t.next, ttlLease{}
	}
	usable := t.current.usable(now)
	if t.asking == nil && !t.next.usable(now) && (!usable || t.current.room <= keysPerLease*9/10) {
		t.asking = &asking{done: make(chan struct{})}
		go t.ask(t.seconds)
	}
	if !usable {
		return 0, t.asking
	}
	t.current.room--
	return t.current.id, nil
}

func (t *ttlLeases) ask(seconds int64) {
	until := time.Now().Add(min(time.Duration(seconds/sparePart)*time.Second, longestUse))
	id, err := t.grant(seconds)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && seconds == t.seconds {
		t.next = ttlLease{id, keysPerLease, until}
	}
	t.asking.err = err
	close(t.asking.done)
	t.asking = nil
}

// learn passes on the error of a write with a lease.
func (t *ttlLeases) learn(id int64, err error) error {
	if errors.Is(err, errNoTTLLease) {
		t.drop(id)
	}
	return err
}

// drop stops using a lease that the shard does not know.
func (t *ttlLeases) drop(id int64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.current.id == id {
		t.current = ttlLease{}
	}
}
