package gateway

import (
	"bytes"
	"net/http"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/resume"
	"example.com/keyspace.git/internal/gateway/served"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

// A takeover that fails, as while its feed starts, is tried again after firstRetry, and then after twice as long each time.
// It goes on at lastRetry while the feed is in doubt, since the watch may be at an apiserver that is late, and sends no bookmark.
const firstRetry, lastRetry = 50 * time.Millisecond, 15 * time.Second

// A takeover receives a relayed watch that the gateway could serve itself. It passes the answer on until it knows a version up to which
// the caller has had every event, and a feed can go on from that. It then ends the watch at the apiserver. Mostly that is as soon as the head comes.
type takeover struct {
	request *framed
	read    served.Read

	mu       sync.Mutex
	feed     *served.Feed // nil unless the apiserver has accepted the watch, and it goes on
	splitter watchstream.Splitter
	initial  bool   // the caller has yet to get the bookmark after its initial events
	reached  uint64 // or 0 while that is not known
	flowing  bool   // the caller has had some of the body
	// expiry is held back while the feed may yet resume the watch. It is the apiserver's word that the version is too old, at which the caller would list again.
	expiry []byte
	over   bool // the caller needs nothing more of the relay
	retry  *time.Timer
}

// acceptedEncoding returns that of an answer with this head, if it is a success that the gateway can read.
func acceptedEncoding(status int, fields []h2.Field) (watchstream.Encoding, bool) {
	encoding, known := watchstream.EncodingOf(h2.Value(fields, "content-type"))
	return encoding, known && status == http.StatusOK
}

func (f *framed) servedCaller(read served.Read) served.Caller {
	watches, peer := f.watches, f.peer
	return served.Caller{
		Read: read, Stream: f.stream, Account: f.caller.Account(), Began: f.began,
		Track: func(end func()) func() { return watches.begin(peer, end) },
	}
}

func (t *takeover) Began(status int, fields []h2.Field, last bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	encoding, accepted := acceptedEncoding(status, fields)
	accepted = accepted && !last && h2.Value(fields, "content-encoding") == ""
	if accepted && t.read.Gzipped() && !t.read.NeedsSnapshot() && t.resumeLocked(encoding, fields) {
		return
	}
	t.request.Began(status, fields, last)
	if !accepted {
		return
	}
	t.feed, t.splitter.Encoding, t.initial = t.request.served.Feed(t.read, encoding), encoding, t.read.InitialEvents
	if !t.initial {
		t.reached = t.read.Version
	}
	t.tryLocked(firstRetry)
}

// resumeLocked has the feed send even the head. Only then can the watch be gzipped, since the relay's events are not.
func (t *takeover) resumeLocked(encoding watchstream.Encoding, head []h2.Field) bool {
	f := t.request
	if !f.served.Feed(t.read, encoding).Resume(f.servedCaller(t.read), head) {
		return false
	}
	f.forwarded(http.StatusOK, f.relay.Load().Server, f.sent)
	t.endRelayLocked()
	return true
}

func (t *takeover) Received(data []byte, last bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.over || t.expiry != nil {
		return
	}
	if !t.flowing && t.isExpiry(data) {
		t.expiry = bytes.Clone(data)
		t.tryLocked(firstRetry)
		return
	}
	t.flowing = true
	t.request.Received(data, last)
	if last || t.request.cut {
		t.giveUpLocked()
	}
	for len(data) > 0 && t.feed != nil {
		data = t.followLocked(data)
	}
	t.tryLocked(firstRetry)
}

// isExpiry takes the first bytes of the body. A relay passes an event on whole, unless it is far larger than this one.
func (t *takeover) isExpiry(data []byte) bool {
	if t.feed == nil || t.reached == 0 {
		return false
	}
	event, err := t.splitter.Encoding.Read(data)
	return err == nil && event.Type == watch.Error && bytes.Contains(event.Object, []byte("too old resource version"))
}

// followLocked reads up to the end of a frame, and returns the rest.
func (t *takeover) followLocked(data []byte) (rest []byte) {
	frame, rest, err := t.splitter.Next(data)
	if frame == nil && err == nil {
		return rest
	}
	event, err := t.splitter.Encoding.Read(frame)
	if err != nil || event.Type == watch.Error {
		t.giveUpLocked()
		return nil
	}
	t.initial = t.initial && !event.EndsInitialEvents()
	t.reached = 0
	certain := event.Type == watch.Bookmark || t.read.ByName()
	// Among several objects, initial events come in no order, and deletions can share a version.
	if !t.initial && (certain || event.Type == watch.Modified || event.Type == watch.Added && t.read.Version != 0) {
		t.reached, _ = served.VersionOf(event.ResourceVersion)
	}
	if certain {
		t.feed = t.request.served.Feed(t.read, t.splitter.Encoding) // the last one may have been retired
	}
	return rest
}

func (t *takeover) Failed(err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.over && t.expiry == nil {
		t.giveUpLocked()
		t.request.Failed(err)
	}
}

func (t *takeover) giveUpLocked() {
	t.feed = nil
	t.splitter.Reset()
	t.stopRetryLocked()
}

func (t *takeover) stopRetryLocked() {
	if t.retry != nil {
		t.retry.Stop()
	}
}

func (t *takeover) tryLocked(wait time.Duration) {
	t.stopRetryLocked()
	if t.feed == nil || t.reached == 0 || t.splitter.Held() > 0 {
		return
	}
	recovering, inDoubt := t.feed.Recovering(), t.feed.InDoubt()
	switch {
	case t.feed.Continue(t.request.servedCaller(t.read), t.reached):
		t.endRelayLocked()
	case t.expiry != nil && (!recovering || wait > lastRetry):
		t.request.Received(t.expiry, true)
		t.endRelayLocked()
	case t.read.Version != 0 && !t.read.InitialEvents && !recovering && t.feed.Outdated(t.reached):
		t.request.Received(resume.ListAgain(t.splitter.Encoding), true)
		t.endRelayLocked()
	case wait <= lastRetry || inDoubt:
		wait = min(wait, lastRetry)
		t.retry = time.AfterFunc(wait, func() {
			t.mu.Lock()
			defer t.mu.Unlock()
			t.tryLocked(2 * wait)
		})
	}
}

func (t *takeover) endRelayLocked() {
	t.feed, t.over = nil, true
	t.request.relay.Load().Cancel()
}
