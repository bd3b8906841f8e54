// Package linkqueue keeps the queue on the gateway's own network link short, so that no Lease waits in it.
//
// Two kinds of traffic can fill the link, and wait while it is full. If both wait, Events get two thirds of it. Whatever else is sent never waits.
//
//   - Bulk is the served watches and the lists. Their writers wait between writes.
//   - Events are slowed by holding their answers back, since a node sends its next Event only once it has the answer to the last.
//     That takes no packet and loses no Event, where a refusal would take as many packets as storing the Event.
//
// journal/renewals-first-on-the-link.md has the figures.
package linkqueue

import (
	"sync"
	"sync/atomic"
	"time"
)

// waitStep is how soon a full link is looked at again.
const waitStep = 250 * time.Microsecond

// A class is a kind of traffic that waits.
type class int

const (
	bulk class = iota
	events
)

// weights make a class's bytes count for more, so that it gets less. Bulk needs its share: a watch that falls far behind is ended, and its caller lists again.
var weights = [...]int64{bulk: 2, events: 1}

// A Link is safe for concurrent use.
type Link struct {
	bulkTurn sync.Mutex // held by the one writer of bulk that looks at the link
	// tight is false while the window has room and nothing waits, so that asking for room then takes no lock.
	tight atomic.Bool

	mu     sync.Mutex
	window window
	// ahead is how much more each class has sent than the other, by their weights. It counts only up to half a window, so a class that was idle has no more than that in hand.
	ahead   [2]int64
	waiting [2]int
	held    heldAnswers

	busySince time.Time // while something waits
	busy      time.Duration
}

// New returns an empty link.
func New() *Link {
	return &Link{window: window{size: firstWindow}, held: heldAnswers{inNamespace: map[string]int{}}}
}

func (l *Link) unlock() {
	tight := l.waiting != [2]int{} || l.window.seemsFull()
	if tight != l.tight.Load() {
		l.tight.Store(tight)
	}
	l.mu.Unlock()
}

// SentUrgently counts an answer that has not waited, such as a Lease's. Its acknowledgement shows that the link is moving.
func (l *Link) SentUrgently(to Socket, bytes int) {
	l.mu.Lock()
	defer l.unlock()
	l.window.wrote(time.Now(), to, int64(bytes), true)
}

// SentBulk counts a write of bulk.
func (l *Link) SentBulk(to Socket, bytes int) {
	l.mu.Lock()
	defer l.unlock()
	l.countLocked(bulk, to, bytes)
}

// HasRoomForBulk reports whether AwaitRoomForBulk would return at once.
func (l *Link) HasRoomForBulk() bool { return l.hasRoom(bulk) }

// AwaitRoomForBulk returns when the link has room for another write of bulk. If it has had to wait, it keeps room for so many bytes.
func (l *Link) AwaitRoomForBulk(bytes int) {
	if l.hasRoom(bulk) {
		return
	}
	l.mu.Lock()
	l.addWaitingLocked(bulk, 1)
	l.unlock()

	l.bulkTurn.Lock()
	defer l.bulkTurn.Unlock()
	l.mu.Lock()
	defer l.unlock()
	for !l.admitsLocked(bulk) {
		l.sleepLocked()
	}
	l.window.promise(time.Now(), int64(bytes))
	l.addWaitingLocked(bulk, -1)
}

// HasRoomForEvent reports whether the answer to an Event may be sent at once, and then be counted by SentEvent. If not, it is for Hold.
func (l *Link) HasRoomForEvent() bool { return l.hasRoom(events) }

func (l *Link) hasRoom(c class) bool {
	if !l.tight.Load() {
		return true
	}
	l.mu.Lock()
	defer l.unlock()
	return l.waiting[c] == 0 && l.admitsLocked(c)
}

// SentEvent counts the answer to an Event.
func (l *Link) SentEvent(to Socket, bytes int) {
	l.mu.Lock()
	defer l.unlock()
	l.countLocked(events, to, bytes)
}

// Hold calls send, on another goroutine, when the link has room for the answer to an Event in a namespace, or after longestHold. send must not wait, and must call SentEvent.
func (l *Link) Hold(namespace string, send func()) {
	l.mu.Lock()
	defer l.unlock()
	l.held.push(heldAnswer{namespace, time.Now(), send})
	l.addWaitingLocked(events, 1)
	if l.waiting[events] == 1 {
		go l.sendHeld()
	}
}

// sendHeld returns when no answer is held. One counts as waiting until it has been sent, so only one call runs at a time.
func (l *Link) sendHeld() {
	l.mu.Lock()
	defer l.unlock()
	for l.waiting[events] > 0 {
		if !l.held.isOverdue(time.Now()) && !l.admitsLocked(events) {
			l.sleepLocked()
			continue
		}
		send := l.held.pop()
		l.unlock()
		send()
		l.mu.Lock()
		l.addWaitingLocked(events, -1)
	}
}

// sleepLocked lets go of the lock meanwhile.
func (l *Link) sleepLocked() {
	l.unlock()
	time.Sleep(waitStep)
	l.mu.Lock()
}

func (l *Link) countLocked(c class, to Socket, bytes int) {
	cost := l.window.wrote(time.Now(), to, int64(bytes), c == events)
	l.ahead[c] = min(l.ahead[c]+cost*weights[c], l.window.size/2)
	l.ahead[1-c] = -l.ahead[c]
}

func (l *Link) admitsLocked(c class) bool {
	if l.window.full(time.Now()) {
		return c == events && !l.window.isWitnessed()
	}
	return l.waiting[1-c] == 0 || l.ahead[c] <= l.window.size/4
}

func (l *Link) addWaitingLocked(c class, n int) {
	if l.waiting == [2]int{} {
		l.busySince = time.Now()
	}
	l.waiting[c] += n
	if l.waiting == [2]int{} {
		l.busy += time.Since(l.busySince)
	}
}

// Stats describes a link at one moment.
type Stats struct {
	// HeldEvents have answers that wait.
	HeldEvents int
	// Busy is for how long, in all, something has waited for the link.
	Busy time.Duration
	// WindowBytes may be on their way at once.
	WindowBytes int64
}

// Stats describes the link.
func (l *Link) Stats() Stats {
	l.mu.Lock()
	defer l.unlock()
	stats := Stats{l.waiting[events], l.busy, l.window.size}
	if l.waiting != [2]int{} {
		stats.Busy += time.Since(l.busySince)
	}
	return stats
}
