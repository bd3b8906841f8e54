package fleet

import (
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// A version names one write of a node's Event. No two writes have the same, so whatever is read tells which write made it.
type version struct {
	event int   // the Event's number, which is in its name
	count int32 // 1 for the create, and one more for each patch
}

// An entry is what is known of one write.
type entry struct {
	sent      time.Time
	answered  bool
	outcome   record.Outcome
	delivered bool
}

func (e *entry) ended(outcome record.Outcome) bool { return e.answered && e.outcome == outcome }

// A ledger holds every write of one node's Events, and checks what is read against them.
// It is safe for concurrent use.
type ledger struct {
	node  string
	notes *notebook

	mu     sync.Mutex
	events [][]entry // by number, and then by count less one
}

// create enters the write that makes a new Event.
func (l *ledger) create(sent time.Time) version {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events = append(l.events, []entry{{sent: sent}})
	return version{len(l.events) - 1, 1}
}

// repeat enters a patch.
func (l *ledger) repeat(event int, sent time.Time) version {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.events[event] = append(l.events[event], entry{sent: sent})
	return version{event, int32(len(l.events[event]))}
}

func (l *ledger) findLocked(v version) *entry {
	if v.event < 0 || v.event >= len(l.events) || v.count < 1 || int(v.count) > len(l.events[v.event]) {
		l.wrong(v, "was never sent")
		return &entry{sent: time.Now()}
	}
	return &l.events[v.event][v.count-1]
}

func (l *ledger) wrong(v version, what string) {
	l.notes.wrong("write %d of Event %d of %s %s", v.count, v.event, l.node, what)
}

func (l *ledger) answer(v version, outcome record.Outcome) {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.findLocked(v)
	e.answered, e.outcome = true, outcome
}

// deliver notes that the watch brought a write, and returns when that was sent.
func (l *ledger) deliver(v version) time.Time {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := l.findLocked(v)
	if e.delivered {
		l.wrong(v, "was delivered twice")
	}
	e.delivered = true
	return e.sent
}

// undelivered counts the acknowledged writes that the watch has not brought.
func (l *ledger) undelivered() (n int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, entries := range l.events {
		for _, e := range entries {
			if e.ended(record.Stored) && !e.delivered {
				n++
			}
		}
	}
	return n
}

// audit takes the count that each Event has in a list that began after the last answer.
func (l *ledger) audit(listed map[int]int32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for event, count := range listed {
		l.findLocked(version{event, count})
	}
	for event, entries := range l.events {
		var acknowledged int32
		var inDoubt bool // a patch has no condition, so one that timed out may land after later ones
		for i, e := range entries {
			v := version{event, int32(i + 1)}
			switch shows := listed[event] == v.count; {
			case e.ended(record.Stored):
				acknowledged = v.count
			case !e.ended(record.Refused):
				inDoubt = inDoubt || shows
			case shows || e.delivered:
				l.wrong(v, "was refused, and applied")
			}
		}
		if acknowledged != 0 && listed[event] != acknowledged && !inDoubt {
			l.wrong(version{event, acknowledged}, "was acknowledged, and is lost")
		}
	}
}
