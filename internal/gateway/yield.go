package gateway

import (
	"bytes"
	"net/http"
	"slices"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/linkqueue"
	"example.com/keyspace.git/internal/gateway/upstream"
)

const (
	// mostHeldAnswers for one connection leave it streams for its Leases, if its client does not wait for answers.
	mostHeldAnswers = 32
	// An apiserver's answer to an Event is passed on whole, unless it is longer than this.
	mostHeldBytes = 4 << 10
)

// reply sends a whole answer. While the link is full it holds back one for an Event, and with that its node's next Event.
func (f *framed) reply(a apicall.Answer) {
	if f.Kind != apicall.Event {
		f.stream.Answer(a.Status, a.Fields, a.Body)
		f.link.SentUrgently(f.stream.Socket(), len(a.Body))
		return
	}
	if f.link.HasRoomForEvent() || f.peer.HeldAnswers.Load() >= mostHeldAnswers {
		f.answerEvent(a)
		return
	}
	kept := apicall.Answer{Status: a.Status, Fields: slices.Clone(a.Fields), Body: bytes.Clone(a.Body)}
	f.peer.HeldAnswers.Add(1)
	f.link.Hold(f.tenant(), func() {
		f.peer.HeldAnswers.Add(-1)
		f.answerEvent(kept)
	})
}

func (f *framed) answerEvent(a apicall.Answer) {
	f.stream.Answer(a.Status, a.Fields, a.Body)
	f.link.SentEvent(f.stream.Socket(), len(a.Body))
}

// isBulk reports whether a relayed answer is a list, a watch of a resource that all nodes share, or one that has begun with every object.
// A node's watch of its own pods is small, and never waits.
func (f *framed) isBulk() bool {
	if f.Kind == apicall.Watch {
		return f.servable != nil && !f.servable.ByName() || f.read != nil && !f.caller.Node
	}
	return f.Kind == apicall.List && f.read != nil
}

// pauseIfLinkIsFull keeps bulk in its stream until the link has room. The apiserver then stops within the stream's window.
func (f *framed) pauseIfLinkIsFull() {
	if f.isBulk() && !f.link.HasRoomForBulk() && f.stream.Pause() {
		go func() {
			f.link.AwaitRoomForBulk(upstream.Window(apicall.Watch))
			f.stream.Unpause()
		}()
	}
}

// A listWriter sends a forwarded list no faster than the link has room for.
type listWriter struct {
	http.ResponseWriter
	link   *linkqueue.Link
	socket linkqueue.Socket
	begun  bool
}

func (w *listWriter) Write(p []byte) (int, error) {
	if w.begun {
		w.link.AwaitRoomForBulk(len(p))
	}
	w.begun = true
	n, err := w.ResponseWriter.Write(p)
	w.link.SentBulk(w.socket, n)
	return n, err
}

// Unwrap is for http.ResponseController.
func (w *listWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }
