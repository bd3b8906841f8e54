package upstream

import (
	"cmp"
	"errors"
	"net/http"
	"sync"
	"time"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
)

// longSilence is how long an apiserver may answer no Lease before its renewals also go to another. A change of the store's leader takes less.
const longSilence = 250 * time.Millisecond

var errOtherTryInDoubt = errors.New("another try of the renewal may have been applied")

// An urgent Relay has up to two tries. It gets the first success. Failing that it gets the last try's answer, unless the other may have been applied.
type urgent struct {
	relay *Relay

	mu       sync.Mutex
	timer    *time.Timer
	tries    []*try
	open     int  // tries whose answers have not begun
	chosen   *try // whose answer the Relay gets
	doubt    error
	canceled bool
}

// A try is the Receiver of its own Relay.
type try struct {
	Relay
	of            *urgent
	ended, chosen bool
}

// StartUrgently is Start for a PUT of a Lease. It does not wait for an apiserver that has frozen.
// The write is applied at most once, since it gets a second try only if it names the object and version that it replaces.
func (s *Set) StartUrgently(r *Relay) {
	u := &urgent{relay: r}
	r.mu.Lock()
	r.set, r.urgent, u.canceled = s, u, r.canceled
	first := u.addLocked()
	r.mu.Unlock()
	server := s.choose(r.Kind, r.Caller, nil)
	u.mu.Lock()
	u.timer = time.AfterFunc(longSilence, func() { u.look(server) })
	u.mu.Unlock()
	s.startAt(server, &first.Relay)
}

func (u *urgent) addLocked() *try {
	r := u.relay
	t := &try{of: u, Relay: Relay{Head: r.Head, Body: r.Body, Kind: r.Kind, Caller: r.Caller, Address: r.Address, canceled: u.canceled}}
	t.Receiver, u.tries, u.open = t, append(u.tries, t), u.open+1
	return t
}

// look makes the second try, if that can help. While all apiservers are silent it is the store that is slow.
func (u *urgent) look(first *Server) {
	r := u.relay
	other := r.set.choose(r.Kind, r.Caller, []*Server{first})
	helps := first != nil && other != nil && first.owed[r.Kind].SilentFor(longSilence) && other.fitness(r.Kind) > first.fitness(r.Kind)
	var second *try
	u.mu.Lock()
	switch {
	case u.chosen != nil:
	case helps && !apicall.ReplacesOneVersion(r.Body):
	case helps:
		second = u.addLocked()
	default:
		u.timer.Reset(longSilence / 4)
	}
	u.mu.Unlock()
	if second != nil {
		r.set.startAt(other, &second.Relay)
	}
}

func (u *urgent) cancel() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.canceled = true
	for _, t := range u.tries {
		t.Cancel()
	}
}

func (u *urgent) widen(bytes int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.chosen.Widen(bytes)
}

// end decides whether the try is the chosen one. It returns an error if its failure must not be taken to mean that nothing was applied.
func (t *try) end(succeeded, inDoubt bool) (doubt error) {
	u := t.of
	u.mu.Lock()
	defer u.mu.Unlock()
	u.open--
	if t.ended, t.chosen = true, u.chosen == nil && (succeeded || u.open == 0); t.chosen {
		u.chosen, u.relay.Server = t, t.Server
		u.timer.Stop()
	} else if inDoubt {
		u.doubt = errOtherTryInDoubt
	}
	if succeeded || !t.chosen {
		return nil
	}
	return u.doubt
}

func (t *try) Began(status int, fields []h2.Field, last bool) {
	if doubt := t.end(status < http.StatusMultipleChoices, status >= http.StatusInternalServerError); doubt != nil {
		t.chosen = false
		t.of.relay.Receiver.Failed(doubt)
	}
	if t.chosen {
		t.of.relay.Receiver.Began(status, fields, last)
	} else {
		t.Cancel()
	}
}

func (t *try) Received(data []byte, last bool) {
	if t.chosen {
		t.of.relay.Receiver.Received(data, last)
	}
}

func (t *try) Failed(err error) {
	if !t.ended {
		err = cmp.Or(t.end(false, !errors.Is(err, ErrUnsent)), err)
	}
	if t.chosen {
		t.of.relay.Receiver.Failed(err)
	}
}
