package proposer

import (
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Marks are kept for one generation at least. That is longer than a stamp takes to reach a router and come back with a write.
const generationTime, generationKeys = 2 * time.Second, 1 << 17

// readMarks are the stamps of the latest reads of single keys. Where one is forgotten, a later stamp stands for it.
type readMarks struct {
	young, old generation
	forgotten  shardapi.Stamp // stands for every key
	latest     shardapi.Stamp // of any read
}

type generation struct {
	stamps  stampTable
	beganAt time.Duration
	latest  shardapi.Stamp
}

// mark notes a read of a key. Its stamp need not be the latest.
func (m *readMarks) mark(key keyHash, stamp shardapi.Stamp) {
	if m.young.stamps.keys >= generationKeys {
		m.beginGeneration(time.Duration(stamp))
	}
	if m.young.stamps.keys == 0 {
		m.young.beganAt = time.Duration(stamp)
		m.young.stamps.reserve(m.old.stamps.keys)
	}
	m.young.stamps.raise(key, stamp)
	m.young.latest, m.latest = max(m.young.latest, stamp), max(m.latest, stamp)
}

// markEach notes a read of some keys.
func (m *readMarks) markEach(keys []keyHash, stamp shardapi.Stamp) {
	m.warm(keys)
	for _, key := range keys {
		m.mark(key, stamp)
	}
}

// warm starts to fetch the marks of some keys, so that the waits for them overlap.
func (m *readMarks) warm(keys []keyHash) {
	for _, key := range keys {
		m.young.stamps.warm(key)
	}
}

// markAll notes a read that may have been of any key.
func (m *readMarks) markAll(stamp shardapi.Stamp) { m.forgotten, m.latest = stamp, stamp }

// age forgets old marks.
func (m *readMarks) age(now time.Duration) {
	if now-m.young.beganAt >= generationTime {
		m.beginGeneration(now)
	}
}

func (m *readMarks) beginGeneration(now time.Duration) {
	m.forgotten = max(m.forgotten, m.old.latest)
	m.old, m.young = m.young, generation{beganAt: now}
}

// readSince reports whether a key of a scope may have been read under a later stamp than since.
func (m *readMarks) readSince(s scope, since shardapi.Stamp) bool {
	if since >= m.latest {
		return false
	}
	for _, key := range s.keys {
		if since < m.forgotten || since < m.young.stamps.get(key) || since < m.old.latest && since < m.old.stamps.get(key) {
			return true
		}
	}
	return len(s.ranges) > 0
}
