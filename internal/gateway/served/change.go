package served

import (
	"sync"

	"example.com/keyspace.git/internal/gateway/watchlog"
	"example.com/keyspace.git/internal/gateway/watchstream"
)

// AwaitChange calls changed, at most once and on another goroutine, if a feed shows that a read's one object has changed since its version.
// No apiserver has accepted the read, so it starts no feed, and the caller must learn nothing of the call. stop must be called, once.
func (s *Server) AwaitChange(read Read, changed func()) (stop func()) {
	f := s.openFeed(read.selection)
	if f == nil {
		return func() {}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.log == nil || read.Version < f.log.Floor() {
		return func() {}
	}
	w := &changeWaiter{changed: changed}
	if !f.log.Join(&w.cursor, w, read.object, read.Version) { // it has not kept the change
		w.Wake()
		return func() {}
	}
	if frame, _ := w.cursor.Peek(); frame != nil {
		w.Wake()
	}
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		w.cursor.Leave()
	}
}

// openFeed returns one in any encoding, or nil.
func (s *Server) openFeed(of selection) *Feed {
	s.mu.Lock()
	defer s.mu.Unlock()
	for encoding := range mediaTypes {
		if f := s.feeds[feedKey{of, watchstream.Encoding(encoding)}]; f != nil && f.isOpen() {
			return f
		}
	}
	return nil
}

// A changeWaiter reads nothing from its place in a log.
type changeWaiter struct {
	cursor  watchlog.Cursor
	changed func()
	once    sync.Once
}

// Wake is watchlog.Reader's.
func (w *changeWaiter) Wake() {
	if !w.cursor.Dismissed() {
		w.once.Do(func() { go w.changed() })
	}
}
