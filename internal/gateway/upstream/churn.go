package upstream

import (
	"sync"
	"time"
)

// An apiserver that takes over a node's watch of pods tests every pod's change since that watch's last bookmark, which is up to a minute old.
// While pods change quickly, moving one apiserver's watches therefore makes the others' caches late in turn. See journal/an-apiserver-that-lags.md.
const (
	quickChurn, bookmarkEvery = 100, time.Minute // the first in changes a second
	// An apiserver that gets no new requests mostly catches up well within this time.
	lateRecallInChurn = time.Minute
)

// A churn follows how quickly the pods' version rises. It is safe for concurrent use.
type churn struct {
	mu           sync.Mutex
	version      uint64
	noted, quick time.Time
}

// note takes the newest version, or 0 if that is not known.
func (c *churn) note(now time.Time, version uint64) {
	if version == 0 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.version != 0 && float64(version)-float64(c.version) > quickChurn*now.Sub(c.noted).Seconds() {
		c.quick = now
	}
	c.version, c.noted = version, now
}

// lateRecall returns how long watches stay at an apiserver whose cache is late, given the usual time.
func (c *churn) lateRecall(now time.Time, usual time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.Sub(c.quick) < bookmarkEvery {
		return lateRecallInChurn
	}
	return usual
}
