package actor

import (
	"slices"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// cacheWait is how long kube-apiserver waits for its watch before it reads from the store.
const cacheWait = 3 * time.Second

// read brings what the set knows of a change's object up to date, and then goes on. If it cannot, that ends the change.
func (s *Set) read(c *change, then func()) {
	if s.fromCache {
		s.readCache(c, then)
	} else {
		s.readStore(c, then)
	}
}

func (s *Set) readStore(c *change, then func()) {
	o := &s.objects[c.object]
	s.get(c, []byte(o.key), func(_ int64, found etcdwire.KeyValue) {
		s.learn(o, found.Mod, found.Value)
		then()
	})
}

// readCache asks for the store's revision, and takes the object from the watch once that has reached it.
func (s *Set) readCache(c *change, then func()) {
	o := &s.objects[c.object]
	s.get(c, s.resourceKey, func(revision int64, _ etcdwire.KeyValue) {
		go func() {
			current := o.watch.Await(revision, cacheWait)
			known, cached := o.revision.Load(), o.seen.Load()
			if current && cached == known {
				then()
				return
			}
			if current && cached != 0 && cached < known {
				s.recorder.Wrong("%s: %s was acknowledged at revision %d, but a watch that has reached %d has it at %d", s.Flow, o.key, known, revision, cached)
			}
			s.readStore(c, then) // only its value can show whether a write in doubt explains the change
		}()
	})
}

func (s *Set) get(c *change, key []byte, then func(revision int64, found etcdwire.KeyValue)) {
	known := s.objects[c.object].revision.Load()
	s.pool.Get(key, 0, s.timeout, func(a client.Answer, found etcdwire.KeyValue) {
		switch {
		case a.Outcome != record.Stored:
			c.done(a)
		case a.Malformed || a.Revision < known:
			s.recorder.Wrong("%s: the answer to a get of %s is malformed, or is at revision %d after %d was acknowledged", s.Flow, key, a.Revision, known)
			c.done(client.Answer{Outcome: record.Unknown, Why: "the get was answered wrongly"})
		default:
			then(a.Revision, found)
		}
	})
}

// learn checks the mod_revision and value that a get or a failed comparison found, and keeps the revision. It is 0 for a missing key.
func (s *Set) learn(o *object, found int64, value []byte) {
	known := o.revision.Swap(found)
	var stamp objects.Stamp
	if found != 0 {
		stamp, _ = s.verify([]byte(o.key), value)
	}
	switch {
	case found == known:
		if found != 0 && stamp.Sequence != o.sequence {
			s.recorder.Wrong("%s: %s was found at revision %d with another write's value", s.Flow, o.key, found)
		}
	case found == 0:
		if !s.mayBeMissing(o, known) {
			s.recorder.Wrong("%s: %s, acknowledged at revision %d, is missing", s.Flow, o.key, known)
		}
	case found < known || !slices.Contains(o.doubts, stamp.Sequence):
		s.recorder.Wrong("%s: %s, acknowledged at revision %d, was found at %d, and no write in doubt explains it", s.Flow, o.key, known, found)
	}
	o.sequence = stamp.Sequence
}

// mayBeMissing reports whether an object that was at that revision can have been deleted since.
func (s *Set) mayBeMissing(o *object, revision int64) bool {
	return s.Evictable || o.deleting.Load() >= revision
}
