// Package resume makes one watch for a caller out of as many as it takes from the apiservers.
//
// It passes on only whole frames, and notes the version of each. When the answer breaks off, it asks for the rest, as the caller would have.
// So the caller sees no break, and the apiserver judges its rights again. Whatever it is not sure of, it leaves to the caller, by ending the watch:
// one that is cut among its initial events, one whose frames it cannot read, and one that an apiserver now refuses.
// cut.go says when the caller must then list again, and body.go does that for the watches that the gateway never resumes.
package resume

import (
	"bytes"
	"context"
	"net/http"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

const (
	// LongestOutage is how long a watch stays open with no apiserver. It then ends, and its caller may find a gateway that has one.
	LongestOutage = time.Minute
	// A watch resumes at once if its answer had lasted for steadyAfter. Otherwise it waits for retryAfter.
	steadyAfter, retryAfter = 5 * time.Second, time.Second
	// A watch is not resumed within nearlyOver of its timeout. One that has resumed is ended at most timeoutSlack after that.
	nearlyOver, timeoutSlack = 100 * time.Millisecond, time.Second
)

// A Source asks the apiservers for one caller, with one request at a time, and gives each answer to the Watch. None of its methods waits.
type Source interface {
	// Ask sends the caller's request with another URI. longestHistory chooses the apiserver that has likely run for longest, other than the last.
	Ask(uri string, longestHistory bool)
	// Interrupt makes the present request fail, and Stop also any later one.
	Interrupt()
	Stop()
	// Widen lets the present answer bring so many more bytes.
	Widen(bytes int)
	// Ready reports whether the apiserver that was last asked is ready, and OtherReady whether another is.
	Ready() bool
	OtherReady() bool
	// OtherReturning reports whether another may be ready in a moment, as when all come back from one freeze.
	OtherReturning() bool
	// Shedding reports whether the apiserver that was last asked has more than its share of watches. Shed claims one of those that should leave it.
	Shedding() bool
	Shed() bool
}

// Options configures a Watch.
type Options struct {
	URI    string
	Source Source
	Queue  *Queue
	// Urgent watches resume before others.
	Urgent bool
	// Caller gets the head of the first answer, and then one whole frame at a time, unless the frames cannot be read.
	Caller h2.Receiver
	// Hold says how many bytes of an unfinished frame are held now, and reports whether there is room for them.
	Hold func(bytes int) bool
}

// A Watch is the h2.Receiver of its Source's answers. Only Cancel and Taken may be called at any time.
type Watch struct {
	Options
	window window

	// These belong to whoever acts for the watch: an answer's Receiver, or what ends a wait.
	began     time.Time // or zero, until the caller has the head
	following bool      // the frames can be read
	failed    bool      // the caller has been given an error
	splitter  watchstream.Splitter
	progress  progress
	answer    answer
	// expiry is an apiserver's "too old resource version", which is held back while another is asked.
	// An apiserver's history begins at its own start, so one that has restarted says that to a watch which another could serve.
	expiry []byte
	// resumption is nil until the first answer has broken off.
	resumption *resumption

	mu                sync.Mutex
	waiting, canceled bool // the first while there is no request, and the caller has not been told of an end
}

// An answer is the state of one of the Source's answers.
type answer struct {
	from     uint64    // the version from which it resumes, or 0
	accepted time.Time // or zero
	flowing  bool      // it has brought a frame
	dropped  bool      // it was interrupted, and what it still brings is of no use
	final    bool      // the watch is not resumed after it
	moving   bool      // it was interrupted, so that the watch goes to an apiserver that has fewer
	// secondOpinion says that it is to the request that followed an expiry.
	secondOpinion bool
}

type resumption struct {
	deadline     time.Time // the caller's, or zero
	troubleSince time.Time // when the last steady answer ended
	end          *time.Timer
	seat         *time.Timer // or nil. It leaves the Queue, unless it is stopped
}

// Began is h2.Receiver's.
func (w *Watch) Began(status int, fields []h2.Field, last bool) {
	w.leaveSeat()
	encoding, readable := watchstream.EncodingOf(h2.Value(fields, "content-type"))
	readable = readable && status == http.StatusOK && h2.Value(fields, "content-encoding") == ""
	switch {
	case w.began.IsZero():
		w.began, w.answer.accepted = time.Now(), time.Now()
		w.following, w.splitter.Encoding = readable && h2.Value(fields, "content-length") == "", encoding
		w.Caller.Began(status, fields, last)
		return
	case readable && encoding == w.splitter.Encoding:
		w.accept()
	default:
		// An apiserver that is not ready may have yet to learn the caller's rights.
		mayPass := status == http.StatusTooManyRequests || status >= http.StatusInternalServerError || !w.Source.Ready()
		w.answer.final = !mayPass
		w.drop()
	}
	if last {
		w.ended(nil)
	}
}

func (w *Watch) accept() {
	w.answer.accepted, w.expiry = time.Now(), nil
	w.Queue.countResumed()
	w.resumption.end.Stop()
	if !w.resumption.deadline.IsZero() {
		w.resumption.end.Reset(time.Until(w.resumption.deadline) + timeoutSlack)
	}
}

func (w *Watch) drop() {
	w.answer.dropped = true
	w.Source.Interrupt()
}

// Received is h2.Receiver's.
func (w *Watch) Received(data []byte, last bool) {
	rest := data
	for len(rest) > 0 && w.following && !w.answer.dropped {
		rest = w.takeFrame(rest)
	}
	if w.following && !w.Hold(w.splitter.Held()) {
		w.stopFollowing()
	}
	if len(rest) > 0 && !w.answer.dropped {
		w.pass(rest)
	}
	if last {
		w.ended(nil)
	} else {
		w.widen(w.window.received(len(data), w.splitter.Held()))
	}
}

// takeFrame returns the bytes after the first frame.
func (w *Watch) takeFrame(data []byte) (rest []byte) {
	frame, rest, err := w.splitter.Next(data)
	if err != nil {
		w.stopFollowing()
		return data
	}
	if frame == nil {
		return nil
	}
	event, err := w.splitter.Encoding.Read(frame)
	first := !w.answer.flowing
	w.answer.flowing = true
	switch {
	case err != nil:
		w.stopFollowing()
	case event.Type == watch.Error && first && w.deservesSecondOpinion(event):
		w.expiry = bytes.Clone(frame)
		w.drop()
		return nil
	case event.Type == watch.Error && first && w.resumption != nil && !w.answer.secondOpinion && isExpiry(event) && w.Source.OtherReturning():
		w.drop() // and ask again
		return nil
	case event.Type == watch.Error && first && isExpiry(event) && w.progress.place.Rewinds():
		w.progress.place.ForgoRewind()
		w.drop()
		return nil
	case event.Type == watch.Error:
		w.answer.final, w.failed = true, true
	case event.Type == watch.Bookmark && versionOf(string(event.ResourceVersion)) < w.answer.from: // from an apiserver that is behind the last
		return rest
	case !w.progress.note(event):
		return rest
	default:
		w.moveIfSurplus()
	}
	w.pass(frame)
	return rest
}

func (w *Watch) deservesSecondOpinion(failure watchstream.Event) bool {
	return !w.answer.secondOpinion && isExpiry(failure) && w.Source.OtherReady()
}

func isExpiry(failure watchstream.Event) bool {
	return bytes.Contains(failure.Object, []byte("too old resource version"))
}

// moveIfSurplus moves a watch only just after an event or a bookmark, when it has a version that every apiserver still knows.
func (w *Watch) moveIfSurplus() {
	if w.answer.moving || !w.Source.Shedding() || time.Since(w.answer.accepted) < steadyAfter {
		return
	}
	if parse(w.URI).versionAfter(w.progress) != 0 && w.Source.Shed() {
		w.answer.moving = true
		w.Source.Interrupt()
	}
}

// stopFollowing leaves the rest of the answer to go on as it comes.
func (w *Watch) stopFollowing() {
	w.following = false
	unfinished := w.splitter.Reset()
	if len(unfinished) > 0 {
		w.pass(unfinished)
	}
	w.Hold(0)
}

func (w *Watch) pass(data []byte) {
	w.window.passing(len(data))
	w.Caller.Received(data, false)
}

// Taken says that the caller has taken so many of the bytes that it was given.
func (w *Watch) Taken(bytes int) { w.widen(w.window.taken(bytes)) }

func (w *Watch) widen(bytes int) {
	if bytes > 0 {
		w.Source.Widen(bytes)
	}
}

// Failed is h2.Receiver's.
func (w *Watch) Failed(err error) {
	w.leaveSeat()
	w.ended(err)
}

// ended takes the end of an answer, which was clean if err is nil.
func (w *Watch) ended(err error) {
	unfinished := w.splitter.Reset()
	w.Hold(0)
	w.window.answerEnded()
	if err != nil && w.isCanceled() { // as most watches end, and so before any parsing
		w.finish(nil, err)
		return
	}
	request := parse(w.URI)
	timeout := request.timeout()
	// With no timeout of the caller's, a ready apiserver has ended the watch at one of its own.
	timedOut := timeout > 0 && time.Since(w.began) > timeout-nearlyOver || timeout <= 0 && err == nil && !w.answer.dropped && w.Source.Ready()
	resumable := w.following && !w.answer.final && request.versionAfter(w.progress) != 0
	switch {
	case w.expiry != nil && (w.answer.secondOpinion || !resumable):
		w.finish(w.expiry, nil)
	case resumable && (!timedOut || w.expiry != nil):
		w.resume(timeout)
	case !w.following, err == nil && !w.answer.dropped && (w.answer.flowing || timedOut):
		w.finish(unfinished, err)
	default: // it ends, but not so soon that an informer which has had no event would list again
		w.wait(func() { time.AfterFunc(time.Until(w.began.Add(apicall.ShortestWatch)), w.Cancel) })
	}
}

func (w *Watch) resume(timeout time.Duration) {
	r, now := w.resumption, time.Now()
	steady := r == nil || !w.answer.accepted.IsZero() && now.Sub(w.answer.accepted) >= steadyAfter
	if r == nil {
		r = &resumption{end: time.AfterFunc(LongestOutage, w.Cancel)}
		w.resumption = r
		if timeout > 0 {
			r.deadline = w.began.Add(timeout)
		}
	}
	if steady {
		r.troubleSince = now
	}
	end := r.troubleSince.Add(LongestOutage)
	if !r.deadline.IsZero() && r.deadline.Before(end) {
		end = r.deadline
	}
	r.end.Reset(time.Until(end))
	w.wait(func() {
		if steady || w.expiry != nil {
			w.Queue.join(w)
		} else {
			time.AfterFunc(retryAfter, func() { w.Queue.join(w) })
		}
	})
}

// wait has the watch go without a request until whatever plan arranges, unless it has been canceled.
func (w *Watch) wait(plan func()) {
	w.mu.Lock()
	canceled := w.canceled
	if !canceled {
		w.waiting = true
		plan()
	}
	w.mu.Unlock()
	if canceled {
		w.finish(nil, context.Canceled)
	}
}

// askAgain is called when the watch has a seat.
func (w *Watch) askAgain(seat *time.Timer) {
	w.mu.Lock()
	waiting := w.waiting
	w.waiting = false
	w.mu.Unlock()
	if !waiting {
		w.Queue.leaveUnlessLeft(seat)
		return
	}
	request := parse(w.URI)
	w.progress.place.Rewind()
	w.resumption.seat, w.answer = seat, answer{from: request.versionAfter(w.progress), secondOpinion: w.expiry != nil}
	w.Source.Ask(request.rest(w.answer.from, w.resumption.deadline), w.answer.secondOpinion)
}

func (w *Watch) leaveSeat() {
	if w.resumption != nil && w.resumption.seat != nil {
		w.Queue.leaveUnlessLeft(w.resumption.seat)
		w.resumption.seat = nil
	}
}

// Cancel makes the watch fail, unless it has ended. It never calls the caller itself.
func (w *Watch) Cancel() {
	w.mu.Lock()
	waiting := w.waiting
	w.waiting, w.canceled = false, true
	w.mu.Unlock()
	if waiting {
		go w.finish(nil, context.Canceled)
	} else {
		w.Source.Stop()
	}
}

func (w *Watch) isCanceled() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.canceled
}

func (w *Watch) finish(data []byte, err error) {
	if w.resumption != nil {
		w.resumption.end.Stop()
	}
	switch {
	case err == nil:
		w.Caller.Received(data, true)
	case !w.following && w.progress.any && !SafeToCutAnywhere(w.URI):
		w.Caller.Failed(ErrUnsafeCut)
	case !w.failed && !w.progress.safeToCut(w.URI):
		w.Caller.Received(ListAgain(w.splitter.Encoding), true)
	default:
		w.Caller.Failed(err)
	}
}
