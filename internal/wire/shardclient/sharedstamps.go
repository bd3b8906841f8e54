package shardclient

import (
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/readstamps"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// sharedStamps is the Client's part in what package readstamps describes.
type sharedStamps struct {
	group  *readstamps.Group                  // nil if the Client shares none
	latest atomic.Pointer[shardapi.ReadStamp] // that has come on a read connection
}

// A batch of gets with more bytes of keys is a flood's. Its notes would only overwrite each other, and its routers hear stamps all the time.
const mostNotedBytes = 2 << 10

// noteGets comes after the answer to a batch of gets, and before its clients have theirs.
func (s *sharedStamps) noteGets(q Read) {
	latest := s.latest.Load()
	if s.group == nil || latest == nil || !q.ByKey || len(q.Body) > mostNotedBytes {
		return
	}
	for keys := codec.NewReader(q.Body); keys.Len() > 0; {
		s.group.Note(keys.Bytes(), *latest)
	}
}

// find returns the stamp of a read of a write's key, or the zero one.
func (s *sharedStamps) find(w *session.Write, leader *shardapi.Beacon) shardapi.ReadStamp {
	if s.group == nil || w.Put.Key == nil {
		return shardapi.ReadStamp{}
	}
	return s.group.Find(w.Put.Key, leader.History, leader.Term)
}

// hearSharedStampsLocked tells the writer of the stamps that were found for some writes, which then wait for a later probe.
// now must be later than the finding: a probe that left before then says nothing of that read.
func (c *Client) hearSharedStampsLocked(batch []session.Submission, now time.Duration) {
	leader := c.routes.Load().leader
	for i := range batch {
		s := &batch[i]
		if s.Read.Stamp != 0 && leader != nil && leader.contact.beacon.History == s.Read.History {
			c.writer.HearStamp(leader.contact.conn, s.Read.Term, s.Read.Stamp, now)
		}
	}
}
