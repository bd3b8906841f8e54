package replica

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

// A flood's log is small for the work in it. Whoever replays it gains on the flood only by what its applier has to spare,
// so that takes about as long as the flood has lasted. A replica therefore saves a snapshot when a replay is about to be needed:
// before it is restarted, and before it sends a peer its snapshot. A crash gives no warning, so a bulk replica also saves one whenever a replay has grown long.
// Nothing but time depends on that. See journal/a-snapshot-just-in-time.md and journal/bounding-a-floods-replay.md.
const (
	shortReplay = time.Second
	// longReplay leaves room, within 5 s, for the replicas' stagger and for what is written while the snapshot is saved.
	longReplay = 3 * time.Second
	// stateRate is the bytes of state that are saved, and loaded again, in a second.
	stateRate = 100 << 20
	// shortFor is how long one attempt serves all who ask.
	shortFor          = 5 * time.Second
	longestShortening = 2 * time.Minute
)

// A replay is the work of running the log from the newest snapshot on, by the CPU time that it took the applier.
type replay struct {
	applying atomic.Int64 // in all
	covered  atomic.Int64 // as it was at that snapshot
	saving   atomic.Int64 // how long that took to write
	wake     chan struct{}

	mu      sync.Mutex
	wanted  bool          // a whole snapshot is
	giveUp  time.Duration // when nobody waits for that any longer
	shortTo time.Duration
}

func (r *replay) takes() time.Duration { return time.Duration(r.applying.Load() - r.covered.Load()) }

// tolerable is the replay at which a snapshot is due unasked. However large the state or slow the disk, saving then takes no longer than applying.
func (r *replay) tolerable() time.Duration { return max(longReplay, time.Duration(r.saving.Load())) }

// shorten reports whether a replay is as short as it will be. If not, a snapshot is under way.
func (r *replay) shorten(stateBytes int64, now time.Duration) (done bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if (r.takes() - shortReplay).Seconds() <= float64(stateBytes)/stateRate {
		r.wanted = false // a snapshot that was under way may have done
	} else if !r.wanted && now >= r.shortTo {
		r.wanted, r.giveUp = true, now+min(r.takes(), longestShortening)
		signal(r.wake)
	}
	return !r.wanted || now >= r.giveUp
}

func (r *replay) wantsSnapshot() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.wanted
}

// attempted ends the wait for a snapshot, whether or not that was saved.
func (r *replay) attempted(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.wanted, r.shortTo = false, now+shortFor
}

// replayIsLong reports whether a crash would now cost a bulk replica too long a replay, and the disk has room and time to spare.
// On a disk that is at its limit, each snapshot slows the critical shard's syncs.
func (s *saver) replayIsLong() bool {
	if !s.self.Shard.Class.Policy().Floods || int64(s.replay.takes()) <= s.stagger(int64(s.replay.tolerable())) || s.diskPace.Saturated() {
		return false
	}
	room, _ := s.gauge.measure()
	return room.ample()
}

// shortenReplay is replay.shorten, unless the disk has no room to spare.
func (s *saver) shortenReplay() (done bool) {
	stats := s.store.Load().Stats()
	room, _ := s.gauge.measure()
	return !s.readable.Load() || !room.ample() || s.replay.shorten(stats.LiveBytes+stats.HistoryBytes, s.now())
}

func (s *saver) awaitShortReplay(ctx context.Context) {
	for waiting := true; waiting && !s.shortenReplay(); {
		waiting = pause.For(ctx, leanCheckEvery)
	}
}

func serveShortenReplay(c *core, w http.ResponseWriter, _ *http.Request) error {
	return json.NewEncoder(w).Encode(c.saver.shortenReplay())
}
