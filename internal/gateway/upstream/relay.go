package upstream

import (
	"context"
	"errors"
	"net/http"
	"sync"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/identity"
	"example.com/keyspace.git/internal/gateway/resume"
)

// mostUnbegun is how often a request is sent again after an apiserver has said that it did not begin it.
const mostUnbegun = 5

// Relays reports whether requests of a kind can travel as a Relay.
func Relays(kind apicall.Kind) bool { return ways[kind].coresPerLoop > 0 }

// A Relay is a request of a known caller, which travels with no goroutine. None of its methods waits.
// A watch is resumed at another apiserver when its answer breaks off, as package resume describes.
type Relay struct {
	Head     h2.Head
	Body     []byte
	Kind     apicall.Kind
	Caller   identity.Caller
	Address  string // the caller's, for the audit log
	Receiver h2.Receiver
	// OwnPods says that it is a node's watch of its pods.
	OwnPods bool
	// Hold is resume.Options', for a watch. If it is nil, a frame of any size is held.
	Hold func(bytes int) bool
	// Server is who answers. If it is set at the Start, that one is tried first. The Receiver may read it while it is told that the answer began.
	Server *Server

	set     *Set
	inquiry inquiry
	answers h2.Receiver // the Receiver, or the watch
	tried   []*Server
	unbegun int
	owed    bool        // by Server
	over    func() bool // says that it need not be recalled

	toStarting   bool    // Server was starting when it was sent
	doubted      bool    // Server has refused it, and may be wrong. The rest of that answer is dropped
	informed     *Server // which is asked after such an answer if it knows as much, or nil for any other
	forgetSource func()  // or nil

	mu                    sync.Mutex
	watch                 *resume.Watch // or nil
	call                  *h2.Call
	canceled, interrupted bool // the first is for good, and the second for the present request of a watch
}

// Start sends a request. Its Receiver may be called before Start returns.
func (s *Set) Start(r *Relay) {
	r.set, r.answers = s, r.Receiver
	r.inquiry = inquiry{method: r.Head.Method, uri: r.Head.URI, kind: r.Kind, caller: r.Caller}
	if r.Kind == apicall.Watch {
		r.mu.Lock()
		r.followLocked()
		r.mu.Unlock()
	}
	if r.Server != nil {
		r.startAt(r.Server)
	} else {
		r.startAtFittest()
	}
}

func (r *Relay) startAtFittest() {
	server := r.set.choose(r.Kind, r.Caller, r.tried)
	if server == nil {
		r.answers.Failed(ErrUnsent)
		return
	}
	r.startAt(server)
}

func (r *Relay) startAt(server *Server) {
	r.Server, r.owed, r.over = server, true, server.recalls[r.Kind].add(r.interrupt)
	if r.Kind == apicall.Watch {
		server.watches.open.Add(1)
	}
	if r.OwnPods {
		r.forgetSource = r.set.podSources.add(r.Caller.ID, server)
	}
	r.Server.owed[r.Kind].Add()
	r.Server.transports.Load().poolsOf(r.Caller).relays[r.Kind].start(r)
}

// startOn reports false if the connection has no room for the request.
func (r *Relay) startOn(client *h2.Client) (dealtWith bool) {
	believed, naming := &identity.Standard, []h2.Field{{Name: "authorization", Value: r.Caller.Authorization}}
	if r.Caller.User != nil {
		believed, naming = r.Server.believes.Load(), r.Caller.User.Fields
	}
	r.toStarting = r.Server.start.underWay()
	if believed == nil || r.toStarting && !apicall.Repeatable(r.Head.Method, r.inquiry.uri) {
		(*relayReceiver)(r).Failed(ErrUnsent)
		return true
	}
	fields := append(make([]h2.Field, 0, 16), h2.Field{Name: ":method", Value: r.Head.Method}, h2.Field{Name: ":scheme", Value: "https"},
		h2.Field{Name: ":authority", Value: r.Head.Authority}, h2.Field{Name: ":path", Value: r.inquiry.uri})
	for _, field := range r.Head.Fields {
		// The frames of a compressed watch could not be read, and nor could another answer continue it.
		compressesWatch := field.Name == "accept-encoding" && r.Kind == apicall.Watch
		if !believed.Cover(field.Name) && field.Name != "authorization" && !compressesWatch {
			fields = append(fields, field)
		}
	}
	if name := "x-forwarded-for"; !believed.Cover(name) {
		fields = append(fields, h2.Field{Name: name, Value: r.Address})
	}
	fields = append(fields, naming...)

	r.mu.Lock()
	canceled := r.canceled || r.interrupted
	if !canceled {
		r.call = client.Start(fields, r.Body, (*relayReceiver)(r))
		dealtWith = r.call != nil
	}
	r.mu.Unlock()
	if canceled {
		(*relayReceiver)(r).Failed(context.Canceled)
	}
	return dealtWith || canceled
}

// Widen says that so many bytes of the answer have been passed on, so that the apiserver may send more.
func (r *Relay) Widen(bytes int) {
	if r.Kind == apicall.Watch {
		r.watch.Taken(bytes)
	} else {
		r.widenCall(bytes)
	}
}

func (r *Relay) widenCall(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.call != nil {
		r.call.Widen(bytes)
	}
}

// Cancel makes the request fail, unless it has ended.
func (r *Relay) Cancel() {
	r.mu.Lock()
	watch := r.watch
	r.canceled = r.canceled || watch == nil // a watch stops the Relay itself, once it knows that it must not resume
	r.mu.Unlock()
	if watch != nil {
		watch.Cancel()
	} else {
		r.stop()
	}
}

func (r *Relay) stop() {
	r.mu.Lock()
	r.canceled = true
	r.mu.Unlock()
	r.interrupt()
}

func (r *Relay) interrupt() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.interrupted = true
	if r.call != nil {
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
	if r.forgetSource != nil {
		r.forgetSource()
	}
}

func (r *relayReceiver) Began(status int, fields []h2.Field, last bool) {
	r.settle()
	r.doubted = r.doubts(status)
	if r.doubted {
		r.Received(nil, last)
		return
	}
	if last {
		r.ended()
	}
	r.answers.Began(status, fields, last)
}

func (r *relayReceiver) Received(data []byte, last bool) {
	if r.doubted {
		r.dropDoubted(len(data), last)
		return
	}
	if last {
		r.ended()
	}
	r.answers.Received(data, last)
}

// doubts reports whether another apiserver must be asked after an answer with this status.
func (r *relayReceiver) doubts(status int) bool {
	r.informed = nil
	if status == http.StatusForbidden && (r.toStarting || r.Server.start.underWay()) && apicall.Repeatable(r.Head.Method, r.inquiry.uri) {
		return true
	}
	r.informed = r.set.secondOpinion(&r.inquiry, r.Server, status)
	return r.informed != nil
}

func (r *relayReceiver) dropDoubted(bytes int, last bool) {
	switch {
	case !last:
		(*Relay)(r).widenCall(bytes)
	case r.informed == nil:
		r.Failed(errStarting)
	default:
		r.ended()
		r.doubted = false
		r.set.comparisons.askBetterInformed(r.Server, r.informed, (*Relay)(r).startAt)
	}
}

func (r *relayReceiver) Failed(err error) {
	r.ended()
	r.doubted = false
	if r.owed && errors.Is(err, context.Canceled) {
		r.owed = false
		r.Server.owed[r.Kind].Forgive()
	}
	switch r.settle(); {
	case errors.Is(err, h2.ErrUnbegun) && r.unbegun < mostUnbegun:
		r.unbegun++
	case errors.Is(err, h2.ErrUnbegun), errors.Is(err, ErrUnsent):
		r.tried = append(r.tried, r.Server)
	default:
		r.answers.Failed(err)
		return
	}
	(*Relay)(r).startAtFittest()
}
