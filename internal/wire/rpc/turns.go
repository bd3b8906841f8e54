package rpc

// turns holds the streams that have unsent bytes and room in their own window.
//
// Messages of one frame have a line of their own, with half the bytes if they need them. In one line with hundreds
// of large replies, each would wait for a frame of every one of those whenever the connection's window had closed.
type turns struct {
	short, long ring
	shortAhead  int // the bytes that the short line has sent beyond the long one, while both waited
	lead        lead
}

func (q *turns) empty() bool { return q.short.first == nil && q.long.first == nil }

func (q *turns) longMayGo() bool { return q.long.first != nil && !q.lead.usedUp() }

// ready reports whether a stream could have a turn, if the connection's window has room.
func (q *turns) ready() bool { return q.short.first != nil || q.longMayGo() }

func (q *turns) lineOf(s *stream) *ring {
	if s.shortMessage {
		return &q.short
	}
	return &q.long
}

func (q *turns) push(s *stream)   { q.lineOf(s).push(s) }
func (q *turns) remove(s *stream) { q.lineOf(s).remove(s) }

// giveTurn lets the next stream add a frame to the output, and returns its length and whether that is of a long message.
func (q *turns) giveTurn() (length int, long bool) {
	bothWait := q.short.first != nil && q.longMayGo()
	s, direction := q.short.first, 1
	if s == nil || bothWait && q.shortAhead > 0 {
		s, direction = q.long.first, -1
	}
	q.remove(s)
	length = s.takeTurnLocked()
	if bothWait {
		q.shortAhead += direction * length
	}
	return length, direction < 0
}

// takeTurnsLocked lets the queued streams add a frame each, round and round.
func (t *transport) takeTurnsLocked() {
	t.turns.lead.backlog = t.turns.long.length >= backlogReplies
	for room := t.outputLimitLocked(t.pacer.Burst(turnBytes)); room > 0 && t.sendWindow > 0 && t.turns.ready(); {
		length, long := t.turns.giveTurn()
		if long && t.crowded() {
			t.countLeadLocked(length)
		}
		room -= length
	}
	t.pingLeadLocked()
}

// ring is a first-in, first-out queue of streams, linked through the streams.
type ring struct {
	first  *stream
	length int
}

func (r *ring) push(s *stream) {
	r.length++
	if r.first == nil {
		r.first, s.next, s.prev = s, s, s
		return
	}
	s.next, s.prev = r.first, r.first.prev
	s.prev.next, s.next.prev = s, s
}

func (r *ring) remove(s *stream) {
	r.length--
	switch {
	case s.next == s:
		r.first = nil
	case r.first == s:
		r.first = s.next
	}
	s.prev.next, s.next.prev = s.next, s.prev
	s.next, s.prev = nil, nil
}
