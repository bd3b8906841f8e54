package linkqueue

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/gateway/poll"
)

const (
	// The window is cut while bytes wait in the network for longer than toleratedQueue, beside the socket's shortest round trip.
	toleratedQueue                       = 4 * time.Millisecond
	leastWindow, firstWindow, mostWindow = 64 << 10, 256 << 10, 32 << 20
	leastKept                            = 0.7 // of the window, at one cut
	// packetBytes is added to each write, for its packets' headers and acknowledgements. Many links can carry fewer packets than their bandwidth suggests.
	packetBytes = 3 << 10

	// A delay that remains at the least window is not this gateway's doing. Up to mostForeignDelay of it is tolerated too, and measured again after foreignDelayLife.
	mostForeignDelay, foreignDelayLife = 12 * time.Millisecond, 10 * time.Second
	leastMarksToMeasure                = 4

	// A writer may never use the room that it was promised, since its caller is slow.
	promiseLife = 2 * time.Millisecond

	marksInWindow, mostMarks = 16, 128
	lookEvery                = 200 * time.Microsecond

	// When so many callers that were heard lately all have a write to acknowledge, the link is at fault, and not they.
	enoughWitnesses, heardLately = 8, time.Second
	// After this long with no acknowledgement, the marked callers are taken to have vanished. Each witness adds as much again, and enough of them get witnessPatience.
	markPatience, witnessPatience = 25 * time.Millisecond, time.Second
	mostBlind                     = 8
)

// A Socket tells how far its output has come.
type Socket interface{ Progress() (poll.Progress, bool) }

// A window bounds the bytes that are on their way to all callers together.
//
// TCP cannot do that: each of thousands of connections may send an event at once. So the window marks some writes, and looks whether they have been acknowledged.
// The queue that all share keeps its order, so all that was sent before an acknowledged write has left it, whatever became of slow callers' bytes.
// The callers' kernels acknowledge, so neither a starved program nor a slow store counts. A window is not safe for concurrent use.
type window struct {
	size         int64
	sent, passed int64
	marks        []mark // of the writes after passed, oldest first
	witnesses    int    // among those
	// blind counts how often in a row all marks were given up. The size doubles for each, so that many vanished callers do not hold up the rest.
	blind                          int
	hasWaited                      bool // since the size last grew
	passedAt, adjustedAt, lookedAt time.Time

	promised     int64
	promisedAt   time.Time
	foreignDelay time.Duration
	foreignAt    time.Time // when that was measured
}

type mark struct {
	socket       Socket
	at           time.Time
	sent         int64 // the window's, with this write
	before       int64 // the socket's bytes before this write
	shortestTrip time.Duration
	witness      bool // its caller was heard lately, and it is the only such mark of its socket
}

// wrote counts a write, and returns what it has cost. isAnswer says that its caller has just asked for it.
func (w *window) wrote(now time.Time, to Socket, bytes int64, isAnswer bool) (cost int64) {
	cost = bytes + packetBytes
	w.sent += cost
	if !isAnswer {
		w.promised = max(w.promised-bytes, 0)
	}
	isDue := len(w.marks) == 0 || w.sent-w.marks[len(w.marks)-1].sent >= w.limit()/marksInWindow
	if !isDue && (!isAnswer || !w.seemsFull()) || len(w.marks) >= mostMarks {
		return cost
	}
	isNew := !slices.ContainsFunc(w.marks, func(m mark) bool { return m.witness && m.socket == to })
	if !isDue && !isNew {
		return cost
	}
	progress, ok := to.Progress()
	if !ok {
		return cost
	}
	if len(w.marks) == 0 {
		w.passed, w.passedAt = w.sent-cost, now
	}
	witness := isNew && (isAnswer || progress.Silence < heardLately)
	before := progress.Acknowledged + progress.Pending - max(bytes, 1)
	w.marks = append(w.marks, mark{to, now, w.sent, before, progress.ShortestTrip, witness})
	if witness {
		w.witnesses++
	}
	return cost
}

func (w *window) limit() int64 { return min(w.size<<w.blind, mostWindow) }

func (w *window) seemsFull() bool {
	taken := w.promised
	if len(w.marks) > 0 {
		taken += w.sent - w.passed
	}
	return taken >= w.limit()
}

// promise keeps room for a write that is about to be made, so that many writers who have waited do not all take the same room.
func (w *window) promise(now time.Time, bytes int64) {
	if bytes > 0 {
		w.promised, w.promisedAt = w.promised+bytes, now
	}
}

// isWitnessed reports whether enough callers are behind for it to be the link's doing.
func (w *window) isWitnessed() bool { return w.witnesses >= enoughWitnesses }

// full reports whether the next write should wait. It changes the size at most once in a round trip.
func (w *window) full(now time.Time) bool {
	if w.seemsFull() && now.Sub(w.lookedAt) >= lookEvery {
		w.look(now)
	}
	w.hasWaited = w.hasWaited || w.seemsFull()
	return w.seemsFull()
}

func (w *window) look(now time.Time) {
	lastLook := w.lookedAt
	w.lookedAt = now
	if now.Sub(w.promisedAt) > promiseLife {
		w.promised = 0
	}
	if now.Sub(w.foreignAt) > foreignDelayLife {
		w.foreignDelay = 0
	}
	acknowledged := w.acknowledgedMarks()
	if acknowledged > 0 {
		w.growIfPrompt(now, lastLook, w.marks[acknowledged-1])
		w.pass(now, acknowledged)
		w.blind = 0
	}
	if len(w.marks) == 0 {
		return
	}
	patience := markPatience * time.Duration(1+w.witnesses)
	if w.isWitnessed() {
		patience = witnessPatience
	}
	switch oldest := w.marks[0]; {
	case now.Sub(w.passedAt) > patience+oldest.shortestTrip:
		w.pass(now, len(w.marks))
		w.blind = min(w.blind+1, mostBlind)
	case w.hasWaited && w.isLate(now, oldest) && oldest.at.After(w.adjustedAt) && w.size > leastWindow:
		kept := float64(oldest.shortestTrip+w.foreignDelay+toleratedQueue/2) / float64(now.Sub(oldest.at)) // which would leave half the tolerated queue
		w.size, w.adjustedAt = max(int64(float64(w.size)*max(kept, leastKept)), leastWindow), now
	}
}

// growIfPrompt takes the newest acknowledged mark.
func (w *window) growIfPrompt(now, lastLook time.Time, newest mark) {
	switch {
	case !w.hasWaited || !newest.at.After(w.adjustedAt):
	case !w.isLate(now, newest):
		w.size, w.adjustedAt, w.hasWaited = min(w.size+w.size/4, mostWindow), now, false
	case w.size == leastWindow && len(w.marks) >= leastMarksToMeasure:
		if now.Sub(lastLook) < toleratedQueue { // or it may be this look that is late
			w.foreignDelay, w.foreignAt = min(now.Sub(newest.at)-newest.shortestTrip, mostForeignDelay), now
		}
	}
}

func (w *window) isLate(now time.Time, m mark) bool {
	return now.Sub(m.at) > m.shortestTrip+w.foreignDelay+toleratedQueue
}

// acknowledgedMarks counts the marks up to the newest one that is acknowledged.
func (w *window) acknowledgedMarks() int {
	for i, m := range slices.Backward(w.marks) {
		progress, ok := m.socket.Progress()
		if ok && progress.Acknowledged > m.before {
			return i + 1
		}
	}
	return 0
}

func (w *window) pass(now time.Time, marks int) {
	w.passed, w.passedAt = w.marks[marks-1].sent, now
	for _, m := range w.marks[:marks] {
		if m.witness {
			w.witnesses--
		}
	}
	w.marks = slices.Delete(w.marks, 0, marks)
}
