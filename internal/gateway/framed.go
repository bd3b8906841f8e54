package gateway

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/http/httpguts"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/front"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/podstatus"
	"example.com/keyspace.git/internal/gateway/resume"
	"example.com/keyspace.git/internal/gateway/room"
	"example.com/keyspace.git/internal/gateway/served"
	"example.com/keyspace.git/internal/gateway/upstream"
)

// framedBytes covers all that a framed request holds beside its head, its body and its answer.
const framedBytes = 4 << 10

// A framed request is served with no goroutine and no http.Request. Those are the plain Leases, Events, statuses and watches of known callers,
// and nodes' other calls about single objects, which is nearly all that nodes send.
type framed struct {
	request
	head    h2.Head
	claimed room.Claim
	stream  *h2.Stream
	watched func()           // or nil
	pods    *podstatus.Watch // or nil
	unread  *unreadBytes     // of a watch or a node's other call, or nil
	present presence

	servable   *served.Read // or nil
	askedOnce  bool         // as a question, which the feed then could not answer
	listAnswer room.Claim   // of a list that is forwarded after all

	sent   time.Time
	status int             // once the answer has begun
	held   *apicall.Answer // the beginning of an Event's, which may be the store's refusal, or have to wait for the link
	cut    bool            // the answer was ended, and the rest is dropped
	relay  atomic.Pointer[upstream.Relay]
}

// take is h2's Take. It refuses an Event that its gate has barred before the body is read, unless the refusal would have to wait for the link.
func (h *handler) take(peer *front.Peer, head h2.Head) h2.Taker {
	path, query, _ := strings.Cut(head.URI, "?")
	if !plain(head, path) {
		return nil
	}
	f := &framed{head: head}
	if f.sort(h, peer, head.Method, path, query, h2.Value(head.Fields, "authorization")); !f.caller.Known || f.unauthorized() ||
		f.Kind == apicall.Other && (!f.caller.Node || !strings.HasPrefix(path, "/api")) {
		return f.takeNewcomer(head)
	}
	if (f.Kind == apicall.List || f.Kind == apicall.Watch) && head.Length == 0 {
		f.servable = served.ReadOf(path, f.Namespace, f.Resource, query, head.Fields)
		f.asksOnly = f.servable != nil && f.servable.NeedsSnapshot()
	}
	if !upstream.Relays(f.Kind) && !f.asksOnly {
		return nil
	}
	if f.renews() {
		peer.Renews(f.began)
	}
	if f.consider(head.Fields); f.Kind == apicall.Event && f.gate().Bars(f.tenant(), f.caller.Account()) && f.link.HasRoomForEvent() {
		f.countRefusal(shed)
		return h2.Refusal{RetryAfter: apicall.RetryAfter(), Hold: h.brake.Hold()}
	}
	holds := framedBytes + headBytes(head.URI, head.Fields) + 2*head.Length
	f.claimed = f.claim(holds)
	if f.Kind == apicall.Watch { // which takes room for its answer only while its caller is behind
		f.claimed.Bytes, f.unread = holds, &unreadBytes{room: h.room, claim: f.answerClaim(room.UnreadWatch)}
	}
	if f.Kind == apicall.Other { // likewise, since every node may have one waiting at slow apiservers
		f.claimed.Bytes, f.unread = holds, &unreadBytes{room: h.room, claim: f.answerClaim(room.Request)}
	}
	if !h.room.Take(f.claimed) {
		f.countRefusal(noRoom)
		return h2.Refusal{RetryAfter: apicall.RetryAfter()}
	}
	f.way, f.head.Fields = f, slices.Clone(head.Fields)
	f.ctx = &f.present
	return f
}

// plain reports whether net/http and a ReverseProxy would find nothing in a head to decode, refuse, drop or join.
func plain(head h2.Head, path string) bool {
	for _, field := range head.Fields {
		switch field.Name {
		case "accept", "accept-encoding", "authorization", "content-length", "content-type", "user-agent", "traceparent", "tracestate", "baggage":
		default:
			return false
		}
	}
	return head.Authority != "" && httpguts.ValidHostHeader(head.Authority) && !strings.Contains(path, "%") &&
		!strings.ContainsFunc(head.URI, func(c rune) bool { return c <= '#' || c > '~' })
}

func (f *framed) Arrived(stream *h2.Stream, body []byte) {
	if f.stream, f.body = stream, body; f.Kind == apicall.Watch {
		f.watched = f.watches.begin(f.peer, f.Gone)
	}
	f.proceed()
}

func (f *framed) Sent(bytes int) {
	if f.unread != nil {
		f.unread.add(-bytes)
	}
	if f.isBulk() && bytes > 0 {
		f.link.SentBulk(f.stream.Socket(), bytes)
	}
	f.relay.Load().Widen(bytes)
}

func (f *framed) Gone() {
	f.present.leave()
	f.giveUp()
}

func (f *framed) giveUp() {
	relay := f.relay.Load()
	if relay != nil {
		relay.Cancel()
	}
}

func (f *framed) Released() {
	if f.room.Give(f.claimed); f.watched != nil {
		f.watched()
	}
	if f.unread != nil {
		f.unread.close()
	}
	if f.listAnswer.Bytes > 0 {
		f.room.Give(f.listAnswer)
	}
	f.read.End(false)
}

func (f *framed) forward() {
	relay := &upstream.Relay{Head: f.head, Body: f.body, Kind: f.Kind, Caller: f.caller, Address: f.peer.Addresses(), Receiver: f, Server: f.preferredServer()}
	relay.OwnPods = f.Kind == apicall.Watch && f.OfPods && f.caller.Node
	f.prepareToServe(relay)
	if f.unread != nil {
		relay.Hold = f.unread.hold
	}
	f.sent = time.Now()
	if f.relay.Store(relay); f.abandoned() {
		relay.Cancel()
	}
	f.apiservers.Start(relay)
}

func (f *framed) Began(status int, fields []h2.Field, last bool) {
	if f.Kind == apicall.Event && !last {
		f.held = &apicall.Answer{Status: status, Fields: slices.Clone(fields)}
	} else {
		f.begin(status, fields, last)
	}
}

func (f *framed) begin(status int, fields []h2.Field, last bool) {
	f.status, f.pods = status, f.followPods(status, fields)
	f.read.Began(status, h2.Value(fields, "content-encoding"))
	f.forwarded(status, f.relay.Load().Server, f.sent)
	f.stream.Begin(status, fields, last)
	f.flushStream(last)
}

func (f *framed) Received(data []byte, last bool) {
	f.pauseIfLinkIsFull()
	if f.Kind == apicall.Watch {
		f.passEvents(data, last)
		return
	}
	if f.Kind == apicall.Other {
		f.passAnswer(data, last)
		return
	}
	if held := f.held; held != nil {
		switch held.Body = append(held.Body, data...); {
		case !last && len(held.Body) < mostHeldBytes:
			return
		case last && f.mayBeRefusal(held.Status) && apicall.StoreRefused(held.Body):
			f.Failed(errStoreRefused)
			return
		case last:
			f.status = held.Status
			f.forwarded(held.Status, f.relay.Load().Server, f.sent)
			f.reply(*held)
			return
		}
		f.held, data = nil, held.Body
		f.begin(held.Status, held.Fields, false)
	}
	f.read.Received(data)
	if last {
		f.read.End(true)
	}
	f.stream.Write(data, last)
	f.flushStream(last)
	if last {
		f.link.SentUrgently(f.stream.Socket(), len(data))
	}
}

// passEvents ends a watch whose caller is behind, if there is no room for what that has yet to take.
// client-go drops an event that is cut short, and resumes after the last whole one. Before 1.33 it lists again if that was in protobuf.
func (f *framed) passEvents(data []byte, last bool) {
	if f.cut {
		return
	}
	if f.pods != nil { // before the node can act on the event
		f.pods.Read(time.Now(), data)
	}
	f.read.Received(data)
	f.unread.add(len(data))
	f.stream.Write(data, last)
	f.flushStream(last)
	if !f.unread.haveRoom() {
		f.stream.Unpause() // it may be the link that is behind, and not the caller
	}
	if !f.unread.haveRoom() {
		f.cut = true
		f.metrics.slowWatches.Inc()
		if resume.SafeToCutAnywhere(f.head.URI) {
			f.stream.Truncate(apicall.ShortestWatch - time.Since(f.began))
		} else {
			f.stream.Abort()
		}
		f.relay.Load().Cancel()
	}
}

// passAnswer gives an answer up if there is no room to hold it until the caller has taken it. To the caller that is as if the connection had broken.
func (f *framed) passAnswer(data []byte, last bool) {
	if f.cut {
		return
	}
	f.unread.add(len(data))
	if !f.unread.haveRoom() {
		f.cut = true
		f.metrics.count(f.Kind, noRoom)
		f.stream.Abort()
		f.relay.Load().Cancel()
		return
	}
	f.stream.Write(data, last)
	f.flushStream(last)
}

// flushStream leaves an answer that cannot be a stream to go in one write, at its end.
func (f *framed) flushStream(last bool) {
	switch {
	case last:
	case f.Kind == apicall.Watch:
		f.stream.Flush()
	case f.Kind == apicall.Other: // which mostly ends at once
		f.stream.FlushSoon()
	}
}

func (f *framed) Failed(err error) {
	switch {
	case f.cut:
	case f.status == 0:
		f.reply(f.unanswered(err, f.method == http.MethodGet))
	case f.endsCleanly(f.status) && !errors.Is(err, resume.ErrUnsafeCut):
		f.stream.Write(nil, true)
	default:
		f.stream.Abort()
	}
}
