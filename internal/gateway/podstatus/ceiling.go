package podstatus

import "time"

// One apiserver writes a status, but every apiserver's cache must then take it in, on one goroutine. A busy apiserver does that
// more slowly than it answers PATCHes, so their times do not show it. Nodes then hear of no deletion, and their pods go on crashing.
// See journal/statuses-wait-for-the-caches.md.
const (
	// LateCache is the lag from which an apiserver's cache of pods counts as behind.
	LateCache = time.Second
	// The lag is wanted until no flood has asked for a seat for this long. After as long with no reading, the ceiling is lifted.
	ceilingLasts = 10 * time.Second
)

// A ceiling bounds the seats by what the caches take in. It halves while they are behind, and otherwise rises by a quarter.
type ceiling struct {
	seats  int // or 0, if there is none
	behind bool
	peak   int       // of the seats in use, since the last reading
	read   time.Time // the last reading
}

func (c *ceiling) inUse(seats int) { c.peak = max(c.peak, seats) }

func (c *ceiling) learn(now time.Time, lag time.Duration) {
	switch c.behind = lag >= LateCache; {
	case c.behind && c.holds(now):
		c.seats = max(c.seats/2, 1)
	case c.behind:
		c.seats = max(c.peak/2, 1)
	case !c.holds(now):
		c.seats = 0
	case c.peak >= c.seats/2:
		c.seats += max(c.seats/4, 1)
	}
	c.peak, c.read = 0, now
}

func (c *ceiling) holds(now time.Time) bool { return c.seats > 0 && now.Sub(c.read) < ceilingLasts }

func (c *ceiling) limit(now time.Time, seats int) int {
	if c.holds(now) {
		return min(seats, c.seats)
	}
	return seats
}

func (c *ceiling) cachesBehind(now time.Time) bool { return c.behind && c.holds(now) }

// WantsCacheLag reports whether a workload floods, so that CacheLags should be called about twice a second.
func (t *Turns) WantsCacheLag(now time.Time) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return now.Sub(t.flooded) < ceilingLasts
}

// CacheLags says how far some apiserver's cache of pods is behind the store.
func (t *Turns) CacheLags(now time.Time, lag time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seats.ceiling.learn(now, lag)
}
