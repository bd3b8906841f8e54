package replica

import (
	"sync"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/warm"
)

// A settledRead is a linearizable read that waits for no more writes.
type settledRead struct {
	question
	stamp   shardapi.ReadStamp // or zero
	allowed bool
}

// settledReads are those of one connection that no goroutine has taken yet. One commit releases many,
// and they then share a goroutine, a system call and a wake-up of their router.
type settledReads struct {
	mu    sync.Mutex
	reads []settledRead
}

// add reports whether the caller must see to it that take is called.
func (s *settledReads) add(read settledRead) (first bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads = append(s.reads, read)
	return len(s.reads) == 1
}

func (s *settledReads) take() (reads []settledRead) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reads, s.reads = s.reads, nil
	return reads
}

// startSoon may be called under the core's lock.
func (r *reader) startSoon(read settledRead) {
	if r.settled.add(read) {
		go r.startSettledReads()
	}
}

func (r *reader) startSettledReads() {
	warm.Stack()
	answered := false
	for _, read := range r.settled.take() {
		answered = answered || r.stripe == nil || !read.allowed // a stripe answers later, and the stamp can go with that
		if read.stamp.Stamp != 0 {
			r.conn.Queue(shardapi.FrameReadStamp, read.stamp.Append)
		}
		r.start(read.question, read.allowed)
	}
	if answered {
		r.conn.Flush()
	}
}
