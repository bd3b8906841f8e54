package upstream

import (
	"context"
	"errors"
	"sync"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/identity"
)

// mostUnbegun is how often a request is sent again after an apiserver has said that it did not begin it.
const mostUnbegun = 5

// Relays reports whether requests of a kind can travel as a Relay.
func Relays(kind apicall.Kind) bool { return ways[kind].coresPerLoop > 0 }

// A Relay is a request of a known caller, which travels with no goroutine. None of its methods waits.
type Relay struct {
	Head     h2.Head
	Body     []byte
	Kind     apicall.Kind
	Caller   identity.Caller
	Address  string // the caller's, for the audit log
	Receiver h2.Receiver
	// Server is who answers, once the Receiver has been told that it began.
	Server *Server

	set     *Set
	tried   []*Server
	unbegun int
	owed    bool        // by Server
	over    func() bool // says that it need not be recalled
	watch   relayedWatch

	mu       sync.Mutex
	call     *h2.Call
	canceled bool
}

// Start sends a request. Its Receiver may be called before Start returns.
func (s *Set) Start(r *Relay) {
	r.set = s
	server := s.choose(r.Kind, r.Caller, r.tried)
	if server == nil {
		r.Receiver.Failed(ErrUnsent)
		return
	}
	r.startAt(server)
}

func (r *Relay) startAt(server *Server) {
	r.Server, r.owed, r.over = server, true, server.recalls[r.Kind].add(r.Cancel)
	if r.Kind == apicall.Watch {
		server.watches.open.Add(1)
	}
	r.Server.owed[r.Kind].Add()
	r.Server.transports.Load().poolsOf(r.Caller).relays[r.Kind].start(r)
}

// startOn reports false if none of the connections has room for the request.
func (r *Relay) startOn(clients []*h2.Client) (dealtWith bool) {
	believed, naming := &identity.Standard, []h2.Field{{Name: "authorization", Value: r.Caller.Authorization}}
	if r.Caller.User != nil {
		believed, naming = r.Server.believes.Load(), r.Caller.User.Fields
	}
	if believed == nil {
		(*relayReceiver)(r).Failed(ErrUnsent)
		return true
	}
	fields := append(make([]h2.Field, 0, 16), h2.Field{Name: ":method", Value: r.Head.Method}, h2.Field{Name: ":scheme", Value: "https"},
		h2.Field{Name: ":authority", Value: r.Head.Authority}, h2.Field{Name: ":path", Value: r.Head.URI})
	for _, field := range r.Head.Fields {
		if !believed.Cover(field.Name) && field.Name != "authorization" {
			fields = append(fields, field)
		}
	}
	if name := "x-forwarded-for"; !believed.Cover(name) {
		fields = append(fields, h2.Field{Name: name, Value: r.Address})
	}
	fields = append(fields, naming...)

	r.mu.Lock()
	canceled := r.canceled
	for i := len(clients) - 1; i >= 0 && !canceled && !dealtWith; i-- { // the newest is the likeliest to have room
		r.call = clients[i].Start(fields, r.Body, (*relayReceiver)(r))
		dealtWith = r.call != nil
	}
	r.mu.Unlock()
	if canceled {
		(*relayReceiver)(r).Failed(context.Canceled)
	}
	return dealtWith || canceled
}

// Widen is h2.Call's.
func (r *Relay) Widen(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.call.Widen(bytes)
}

// Cancel makes the request fail, unless it has ended.
func (r *Relay) Cancel() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.canceled = true; r.call != nil {
		r.call.Cancel()
	}
}

// A relayReceiver stands between a Relay's call and its Receiver.
type relayReceiver Relay

func (r *relayReceiver) settle() {
	if r.owed {
		r.owed = false
		r.Server.owed[r.Kind].Settle()
	}
}

// ended says that the request is over at its Server.
func (r *relayReceiver) ended() {
	r.over()
	if r.Kind == apicall.Watch {
		r.Server.watches.open.Add(-1)
	}
}

func (r *relayReceiver) Began(status int, fields []h2.Field, last bool) {
	r.settle()
	if last {
		r.ended()
	}
	if r.Kind == apicall.Watch {
		(*Relay)(r).watchBegan(status, fields, last)
	} else {
		r.Receiver.Began(status, fields, last)
	}
}

func (r *relayReceiver) Received(data []byte, last bool) {
	if last {
		r.ended()
	}
	if r.Kind == apicall.Watch {
		(*Relay)(r).watchReceived(data, last)
	} else {
		r.Receiver.Received(data, last)
	}
}

func (r *relayReceiver) Failed(err error) {
	r.ended()
	if r.owed && errors.Is(err, context.Canceled) {
		r.owed = false
		r.Server.owed[r.Kind].Forgive()
	}
	switch r.settle(); {
	case r.watch.expiry != nil:
		r.Receiver.Received(r.watch.expiry, true)
		return
	case errors.Is(err, h2.ErrUnbegun) && r.unbegun < mostUnbegun:
		r.unbegun++
	case errors.Is(err, h2.ErrUnbegun), errors.Is(err, ErrUnsent):
		r.tried = append(r.tried, r.Server)
	default:
		r.Receiver.Failed(err)
		return
	}
	r.set.Start((*Relay)(r))
}
