package rpc

import (
	"errors"
	"os"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/warm"
)

// A poller reads and writes a server's busiest connections in turn, at intervals, while their own goroutines sleep.
//
// Read as they arrive, a flood's requests come a few at a time. Each few wake a thread, on a core that must first
// fetch the code and tables for them, and that costs more than they do. See journal/polling-a-flood.md.
//
// Each interval starts a goroutine, whether or not the last has ended. So more cores
// join in when one is not enough, and a connection that holds one up delays no other.
type poller struct {
	every    time.Duration
	crowding crowding

	mu     sync.Mutex
	loans  []*loan // those that nobody is reading, the longest unread first
	round  uint64
	armed  bool
	putOff []func() // until the connections that are due have been read
}

// A loan is a connection that its reader has handed to the poller.
type loan struct {
	t      *transport
	buffer []byte
	filled int
	round  uint64 // in which it was last read
	ended  chan error
}

// lend returns once the connection is no longer worth polling, with how much of the buffer is then filled.
func (p *poller) lend(t *transport, buffer []byte, filled int) (int, error) {
	_ = t.conn.SetReadDeadline(time.Time{}) // the next Read reports a closed socket
	t.setPoller(p)
	l := &loan{t: t, buffer: buffer, filled: filled, ended: make(chan error, 1)}
	p.add(l)
	err := <-l.ended
	t.setPoller(nil)
	_ = t.conn.SetReadDeadline(time.Now().Add(loanTime))
	return l.filled, err
}

func (t *transport) setPoller(p *poller) {
	t.in.polledBy = p
	t.quick.SetPolled(p != nil)
	t.mu.Lock()
	defer t.unlock()
	t.polled = p != nil
}

// awaitsPollLocked reports whether the output is left for the next poll.
func (t *transport) awaitsPollLocked() bool {
	return t.polled && t.outBytesLocked() < freeOutputBytes && t.turns.empty() && t.pulls.first == nil
}

// flush writes what has waited for a poll.
func (t *transport) flush() {
	t.mu.Lock()
	claimed := t.out != nil && t.claimLocked()
	t.unlock()
	if claimed {
		t.writeUntil(time.Now().Add(readerWritesFor))
	}
}

func (p *poller) add(l *loan) {
	p.mu.Lock()
	defer p.mu.Unlock()
	l.round, p.loans = p.round, append(p.loans, l)
	p.armLocked()
}

func (p *poller) armLocked() {
	if !p.armed && len(p.loans) > 0 {
		p.armed = true
		time.AfterFunc(p.every, p.poll)
	}
}

func (p *poller) poll() {
	warm.Stack()
	p.mu.Lock()
	p.round, p.armed = p.round+1, false
	round := p.round
	p.armLocked()
	p.mu.Unlock()

	p.catchUp() // for a goroutine that is still at work
	read, sentAt := make([]*transport, 0, 32), time.Now()
	for l := p.take(round); l != nil; l = p.take(round) {
		if keep, err := l.read(); keep {
			read = append(read, l.t)
			p.add(l)
		} else {
			l.ended <- err
		}
		if time.Since(sentAt) >= p.every {
			p.passOn(read...)
			read, sentAt = read[:0], time.Now()
		}
	}
	p.passOn(read...)
}

// passOn does what was put off, and then writes some connections.
func (p *poller) passOn(read ...*transport) {
	p.catchUp()
	for _, t := range read {
		t.flush()
	}
}

// take returns a connection that has not been read since a round began, or nil.
func (p *poller) take(round uint64) (l *loan) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.loans) > 0 && p.loans[0].round < round {
		l, p.loans[0], p.loans = p.loans[0], nil, p.loans[1:]
	}
	return l
}

func (p *poller) postpone(work []func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.putOff = append(p.putOff, work...)
}

func (p *poller) catchUp() {
	p.mu.Lock()
	work := p.putOff
	p.putOff = nil
	p.mu.Unlock()
	for _, then := range work {
		then()
	}
}

// read handles all that has arrived, and reports whether the connection is to be polled again.
func (l *loan) read() (keep bool, err error) {
	for t := l.t; ; t.in.polledBy.passOn(t) {
		n, err := t.conn.Read(l.buffer[l.filled:])
		emptied := l.filled+n < len(l.buffer) && t.quick.Emptied()
		rest, backlog, violation := t.handleFrames(l.buffer[:l.filled+n])
		l.filled = copy(l.buffer, rest)
		switch {
		case violation != nil:
			return false, violation
		case err != nil && !errors.Is(err, os.ErrDeadlineExceeded):
			return false, err
		case backlog || !t.in.pace.heavy:
			return false, nil
		case emptied:
			return true, nil
		}
	}
}
