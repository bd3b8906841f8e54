package store

import (
	"context"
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
	// mostSpares last for 100 ms at 160,000 writes a second.
	mostSpares = 16
)

// ttlLeases shares out TTL leases among writes. It asks for spare ones when a tenth of one is used, so that a flood does not wait for grants.
// A flood can use a lease up sooner than the shard grants one. So each that is used up doubles the spares, until one ends unused.
type ttlLeases struct {
	grant func(seconds int64) (id int64, err error)

	mu            sync.Mutex
	seconds       int64
	current       ttlLease
	spares        []ttlLease // the oldest first
	wanted, asked int        // spares, and of those the ones whose grants are under way
	asking        *asking    // ends with the next grant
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
		t.seconds, t.current, t.spares = seconds, ttlLease{}, nil
	}
}

// take returns the lease for one write, or 0 if writes have none.
func (t *ttlLeases) take(ctx context.Context, now time.Time) (id int64, err error) {
	for {
		id, wait := t.tryTake(now)
		if wait == nil {
			return id, nil
		}
		select {
		case <-ctx.Done():
			return 0, ErrUnapplied
		case <-wait.done:
		}
		if wait.err != nil {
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
	if t.wanted == 0 {
		t.wanted, t.asking = 1, &asking{done: make(chan struct{})}
	}
	for !t.current.usable(now) && len(t.spares) > 0 {
		if t.current.room > 0 {
			t.wanted = 1
		}
		t.current, t.spares = t.spares[0], t.spares[1:]
	}
	usable := t.current.usable(now)
	for ; len(t.spares)+t.asked < t.wanted && (!usable || t.current.room <= keysPerLease*9/10); t.asked++ {
		go t.ask(t.seconds)
	}
	if !usable {
		return 0, t.asking
	}
	if t.current.room--; t.current.room == 0 {
		t.wanted = min(2*t.wanted, mostSpares)
	}
	return t.current.id, nil
}

func (t *ttlLeases) ask(seconds int64) {
	until := time.Now().Add(min(time.Duration(seconds/sparePart)*time.Second, longestUse))
	id, err := t.grant(seconds)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err == nil && seconds == t.seconds {
		t.spares = append(t.spares, ttlLease{id, keysPerLease, until})
	}
	t.asking.err = err
	close(t.asking.done)
	t.asked, t.asking = t.asked-1, &asking{done: make(chan struct{})}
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
