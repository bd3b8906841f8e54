package gateway

import (
	"slices"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/served"
	"example.com/keyspace.git/internal/gateway/upstream"
)

// prepareToServe changes the relay of a read that the gateway may come to serve itself.
func (f *framed) prepareToServe(relay *upstream.Relay) {
	if f.Kind == apicall.List { // which otherwise has a goroutine, and no relay
		relay.Kind = apicall.Other
	}
	switch {
	case f.servable == nil:
	case f.asksOnly:
		relay.Head.URI, relay.Receiver = f.path+"?"+served.Question(f.query), &question{request: f, relay: relay}
	case f.Kind == apicall.Watch:
		relay.Receiver = &takeover{request: f, read: *f.servable}
		if query, ok := f.served.WithoutReplay(*f.servable, f.query); ok && !f.askedOnce {
			relay.Head.URI, relay.Receiver = f.path+"?"+query, &question{request: f, relay: relay}
		}
	}
}

// A question receives the answer to a caller's own list, or watch that begins with every object, which the gateway has narrowed to no objects.
// The caller gets a refusal as it is. If the apiserver accepts, the caller gets the objects from a snapshot.
// It also receives the answer to a resumed watch that the gateway has moved on to the present. That caller gets its events from the feed.
type question struct {
	request  *framed
	relay    *upstream.Relay
	accepted bool
	dropped  int // bytes of the answer
}

// emptyListBytes is more than a list with no objects takes. Such an answer is left to end by itself, which saves a reset.
const emptyListBytes = 1 << 10

func (q *question) Began(status int, fields []h2.Field, last bool) {
	f, relay := q.request, q.relay
	q.accepted = status < 300
	if !q.accepted {
		f.Began(status, fields, last)
		return
	}
	if f.Kind == apicall.Watch {
		relay.Cancel()
	}
	encoding, known := acceptedEncoding(status, fields)
	if !f.asksOnly {
		if known && f.served.Feed(*f.servable, encoding).Resume(f.servedCaller(*f.servable), fields) {
			f.forwarded(status, relay.Server, f.sent)
		} else {
			f.askedOnce = true
			f.forward()
		}
		return
	}
	if !known {
		f.forwardWhole()
		return
	}
	feed, head := f.served.Feed(*f.servable, encoding), slices.Clone(fields)
	f.turn.Leave(true)
	feed.Snapshot(*f.servable, func(snapshot *served.Snapshot) {
		if snapshot != nil && feed.Begin(f.servedCaller(*f.servable), head, snapshot) {
			f.forwarded(status, relay.Server, f.sent)
		} else {
			f.forwardWhole()
		}
	})
}

func (q *question) Received(data []byte, last bool) {
	if !q.accepted {
		q.request.Received(data, last)
		return
	}
	q.dropped += len(data)
	if q.dropped > emptyListBytes && !last {
		q.relay.Cancel()
	}
}

func (q *question) Failed(err error) {
	if !q.accepted {
		q.request.Failed(err)
	}
}

// forwardWhole sends the caller's request as it came, since no snapshot can answer it.
func (f *framed) forwardWhole() {
	f.asksOnly = false
	if f.Kind == apicall.List {
		claim := f.answerClaim(room.ListAnswer)
		if !f.room.Take(claim) {
			f.reply(f.unanswered(errNoRoom, true))
			return
		}
		f.listAnswer = claim
	}
	f.forwardByCost()
}
