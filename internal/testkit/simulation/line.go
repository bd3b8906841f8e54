package simulation

import (
	"time"

	"example.com/keyspace.git/internal/wire/presence"
)

// A line joins a router to its callers. Their requests, cancels and answers to probes arrive in order, however late.
type line struct {
	*router
	latency   time.Duration
	clearAt   time.Duration // when all that has been sent has arrived
	last      presence.Sighting
	givenUp   uint64
	probing   bool
	listeners []func(open bool)
}

func (l *line) delay() time.Duration {
	if l.chance(l.network.straying) {
		return l.upTo(time.Second)
	}
	return l.between(l.latency/2, l.latency)
}

// send has the router take a step once a caller's message has reached it.
func (l *line) send(step func()) {
	l.clearAt = max(l.clearAt+1, l.now+l.delay())
	l.after(l.clearAt-l.now, func() {
		if !l.stopped {
			step()
		}
	})
}

func (l *line) Seen() presence.Sighting { return l.last }

func (l *line) Probe() {
	if l.probing {
		return
	}
	l.probing = true
	asked := l.now
	l.after(l.delay(), func() {
		l.send(func() {
			listeners := l.listeners
			l.last, l.probing, l.listeners = l.last.Next(time.Time{}.Add(asked), l.now-asked), false, nil
			l.last.GivenUp = l.givenUp
			for _, then := range listeners {
				then(true)
			}
		})
	})
}

func (l *line) AwaitSeen(then func(open bool)) {
	l.listeners = append(l.listeners, then)
	l.Probe()
}
