package rpc

import "time"

// readerWritesFor bounds the time for which a connection's reader writes what its frames have called for.
const readerWritesFor = 100 * time.Microsecond

// AfterRead implements presence.Batcher.
func (c *serverConn) AfterRead(then func()) bool {
	t := &c.t
	t.mu.Lock()
	defer t.unlock()
	if t.corked.Load() {
		t.afterRead = append(t.afterRead, then)
		return true
	}
	return false
}

// Claim implements presence.Batcher.
func (c *serverConn) Claim() bool {
	c.t.mu.Lock()
	defer c.t.unlock()
	return !c.t.polled && c.t.claimLocked()
}

// Serve implements presence.Batcher.
func (c *serverConn) Serve(deadline time.Time) { c.t.writeUntil(deadline) }

// claimLocked reports whether the caller has become the writer. It must then call writeUntil.
func (t *transport) claimLocked() (claimed bool) {
	claimed, t.writing = !t.writing, true
	return claimed
}

// uncork ends the handling of one read: it does what was put off, and sends the small answers. It reports whether the peer is behind in reading.
func (t *transport) uncork() (backlog bool) {
	t.mu.Lock()
	t.afterRead, t.in.putOff = t.in.putOff[:0], t.afterRead
	t.corked.Store(false)
	backlog = t.budget != nil && t.backloggedLocked()
	claimed := t.out != nil && t.turns.empty() && t.pulls.first == nil && !t.awaitsPollLocked() && t.claimLocked()
	t.unlock()
	if p := t.in.polledBy; p != nil {
		p.postpone(t.in.putOff)
	} else {
		for _, then := range t.in.putOff {
			then()
		}
	}
	if clear(t.in.putOff); claimed {
		t.writeUntil(time.Now().Add(readerWritesFor))
	}
	return backlog
}
