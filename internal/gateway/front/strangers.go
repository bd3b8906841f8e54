package front

import (
	"container/list"
	"sync"
	"time"
)

// introductionTime is how long a connection has to show a good token, before it may lose its place to a new one.
const introductionTime = time.Second

// strangers are the connections that have shown neither a good certificate nor a good token. Anybody can open them, so they give way when no more fit.
type strangers struct {
	mu    sync.Mutex
	queue list.List // of stranger, the oldest first
}

type stranger struct {
	peer  *Peer
	since time.Time
}

func (s *strangers) add(p *Peer) {
	s.mu.Lock()
	defer s.mu.Unlock()
	p.place.Store(s.queue.PushBack(stranger{p, time.Now()}))
}

func (s *strangers) remove(p *Peer) {
	if place := p.place.Load(); place != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.queue.Remove(place)
		p.place.Store(nil)
	}
}

// dropOldest reports whether it has ended a connection.
func (s *strangers) dropOldest() bool {
	s.mu.Lock()
	first := s.queue.Front()
	s.mu.Unlock()
	if first == nil || time.Since(first.Value.(stranger).since) < introductionTime {
		return false
	}
	peer := first.Value.(stranger).peer
	s.remove(peer)
	peer.hangUp()
	return true
}
