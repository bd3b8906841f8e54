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

	marksInWindow, mostMarks = 16, 128
	lookEvery                = 200 * time.Microsecond

	// When so many callers that have just made a request have all yet to acknowledge its answer, the link is at fault, and not they.
	enoughWitnesses = 8
	// After this long with no acknowledgement, the marked callers are taken to have vanished. Enough witnesses are given longer.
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
}

type mark struct {
	socket       Socket
	at           time.Time
	sent         int64 // the window's, with this write
	before       int64 // the socket's bytes before the marked one
	shortestTrip time.Duration
	witness      bool // it answers a request, and is the only such mark of its socket
}

// wrote counts a write, and returns what it has cost. isAnswer says that its caller has just asked for it.
func (w *window) wrote(now time.Time, to Socket, bytes int64, isAnswer bool) (cost int64) {
	cost = bytes + packetBytes
	w.sent += cost
	isDue := len(w.marks) == 0 || w.sent-w.marks[len(w.marks)-1].sent >= w.limit()/marksInWindow
	if !isDue && (!isAnswer || !w.seemsFull()) || len(w.marks) >= mostMarks {
		return cost
	}
	witness := isAnswer && !slices.ContainsFunc(w.marks, func(m mark) bool { return m.witness && m.socket == to })
	if !isDue && !witness {
		return cost
	}
	progress, ok := to.Progress()
	if !ok || progress.InFlight == 0 && progress.Unsent > 0 { // its caller does not read
		return cost
	}
	if len(w.marks) == 0 {
		w.passed, w.passedAt = w.sent-cost, now
	}
	// The mark is on the write's first byte, or on the last that has left the socket, if that is earlier. So the socket's own queue does not count.
	before := progress.Acknowledged + progress.InFlight - max(bytes-progress.Unsent, 1)
	w.marks = append(w.marks, mark{to, now, w.sent, before, progress.ShortestTrip, witness})
	if witness {
		w.witnesses++
	}
	return cost
}

func (w *window) limit() int64 { return min(w.size<<w.blind, mostWindow) }

func (w *window) seemsFull() bool { return len(w.marks) > 0 && w.sent-w.passed >= w.limit() }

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
	w.lookedAt = now
	acknowledged := w.acknowledgedMarks()
	if acknowledged > 0 {
		newest := w.marks[acknowledged-1]
		if w.hasWaited && !newest.isLate(now) && newest.at.After(w.adjustedAt) {
			w.size, w.adjustedAt, w.hasWaited = min(w.size+w.size/4, mostWindow), now, false
		}
		w.pass(now, acknowledged)
		w.blind = 0
	}
	if len(w.marks) == 0 {
		return
	}
	patience := markPatience
	if w.isWitnessed() {
		patience = witnessPatience
	}
	switch oldest := w.marks[0]; {
	case now.Sub(w.passedAt) > patience+oldest.shortestTrip:
		w.pass(now, len(w.marks))
		w.blind = min(w.blind+1, mostBlind)
	case w.hasWaited && oldest.isLate(now) && oldest.at.After(w.adjustedAt):
		kept := float64(oldest.shortestTrip+toleratedQueue/2) / float64(now.Sub(oldest.at)) // which would leave half the tolerated queue
		w.size, w.adjustedAt = max(int64(float64(w.size)*max(kept, leastKept)), leastWindow), now
	}
}

func (m mark) isLate(now time.Time) bool { return now.Sub(m.at) > m.shortestTrip+toleratedQueue }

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
