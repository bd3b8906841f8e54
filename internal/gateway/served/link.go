package served

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/gateway/poll"
)

const (
	// The window is cut while bytes wait in the network for longer than toleratedQueue, beside the socket's shortest round trip.
	toleratedQueue          = 4 * time.Millisecond
	leastWindow, mostWindow = 256 << 10, 32 << 20
	marksInWindow           = 16
	// A receiver may delay its acknowledgement of fewer bytes than this.
	leastMarkedBytes = 4 << 10
	// After this long with no acknowledgement, the marked callers are taken to have vanished.
	markPatience = 25 * time.Millisecond
	mostBlind    = 8
)

// A socket tells how far its output has come.
type socket interface{ Progress() (poll.Progress, bool) }

// A link bounds the bytes that answers have on their way to all callers together, so that the gateway's link keeps no long queue before the Leases' answers.
//
// TCP cannot do that: each of thousands of connections may send an event at once. So the link marks some writes, and looks whether they have been acknowledged.
// The queue that all share keeps its order, so all that was sent before an acknowledged write has left it, whatever became of slow callers' bytes.
// A link is not safe for concurrent use.
type link struct {
	window       int64
	sent, passed int64
	marks        []mark // of the writes after passed, oldest first
	// blind counts how often in a row all marks were given up. The window doubles for each, so that many vanished callers do not hold up the rest.
	blind                int
	hasWaited            bool // since the window last grew
	passedAt, adjustedAt time.Time
}

type mark struct {
	socket       socket
	at           time.Time
	sent         int64 // the link's, with this write
	before       int64 // the socket's bytes before this write
	shortestTrip time.Duration
}

// wrote counts an answer's turn.
func (l *link) wrote(now time.Time, to socket, bytes int64) {
	l.sent += bytes
	if bytes < leastMarkedBytes || len(l.marks) > 0 && l.sent-l.marks[len(l.marks)-1].sent < l.window/marksInWindow {
		return
	}
	progress, ok := to.Progress()
	if !ok {
		return
	}
	if len(l.marks) == 0 {
		l.passed, l.passedAt = l.sent-bytes, now
	}
	l.marks = append(l.marks, mark{to, now, l.sent, progress.Acknowledged + progress.Pending - bytes, progress.ShortestTrip})
}

func (l *link) seemsFull() bool {
	return len(l.marks) > 0 && l.sent-l.passed >= min(l.window<<l.blind, mostWindow)
}

// full reports whether the next turn must wait. It changes the window at most once in a round trip.
func (l *link) full(now time.Time) bool {
	if !l.seemsFull() {
		return false
	}
	acknowledged := l.acknowledgedMarks()
	if acknowledged > 0 {
		newest := l.marks[acknowledged-1]
		if l.hasWaited && !newest.isLate(now) && newest.at.After(l.adjustedAt) {
			l.window, l.adjustedAt, l.hasWaited = min(l.window+l.window/4, mostWindow), now, false
		}
		l.pass(now, acknowledged)
		l.blind = 0
	}
	if len(l.marks) == 0 {
		return false
	}
	switch oldest := l.marks[0]; {
	case now.Sub(l.passedAt) > markPatience+oldest.shortestTrip:
		l.pass(now, len(l.marks))
		l.blind = min(l.blind+1, mostBlind)
	case oldest.isLate(now) && oldest.at.After(l.adjustedAt):
		l.window, l.adjustedAt = max(l.window*7/10, leastWindow), now
	}
	l.hasWaited = l.hasWaited || l.seemsFull()
	return l.seemsFull()
}

func (m mark) isLate(now time.Time) bool { return now.Sub(m.at) > m.shortestTrip+toleratedQueue }

// acknowledgedMarks counts the marks up to the newest one that is acknowledged.
func (l *link) acknowledgedMarks() int {
	for i, m := range slices.Backward(l.marks) {
		progress, ok := m.socket.Progress()
		if ok && progress.Acknowledged > m.before {
			return i + 1
		}
	}
	return 0
}

func (l *link) pass(now time.Time, marks int) {
	l.passed, l.passedAt = l.marks[marks-1].sent, now
	clear(l.marks[:marks])
	l.marks = l.marks[marks:]
}
