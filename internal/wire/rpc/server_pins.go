package rpc

import (
	"slices"
	"sync"
)

// A pin is memory that cannot be freed while a stream has yet to send a slice of it.
type pin struct {
	first *byte
	bytes int
}

// pins counts the streams that hold each pin.
type pins struct {
	mu      sync.Mutex
	holders map[pin]int
}

// count adds or removes a holder, and returns the change in pinned bytes.
func (ps *pins) count(p pin, change int) (bytes int) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.holders == nil {
		ps.holders = map[pin]int{}
	}
	switch ps.holders[p] += change; ps.holders[p] {
	case 0:
		delete(ps.holders, p)
		return -p.bytes
	case change:
		return p.bytes
	}
	return 0
}

// Pin says that parts which Post has just kept are slices of whole. Until they are sent, all of
// that counts as overflow: for each stream's connection, and once for the server.
func (s *Stream) Pin(whole []byte) {
	s.t.mu.Lock()
	defer s.t.unlock()
	if p := (pin{&whole[0], cap(whole)}); s.pull.overflowBytes > 0 && !slices.Contains(s.pull.pinned, p) {
		s.pull.pinned = append(s.pull.pinned, p)
		s.countPinLocked(p, 1)
	}
}

func (s *stream) unpinLocked() {
	for _, p := range s.pull.pinned {
		s.countPinLocked(p, -1)
	}
	s.pull.pinned = nil
}

func (s *stream) countPinLocked(p pin, change int) {
	b := s.t.budget
	s.t.overflowBytes += change * p.bytes
	b.overflowBytes.Add(int64(b.pins.count(p, change)))
}
