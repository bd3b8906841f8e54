package fanout

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// limits bound what clients can take from a hub, that is, from one shard in one router. Tests lower them.
type limits struct {
	watches       int
	rangeBytes    int // the keys that bound all distinct watched ranges
	streamWatches int // on a stream that asks for one more here, of any shard
}

var defaultLimits = limits{watches: 4_000_000, rangeBytes: 1 << 30, streamWatches: 1_000_000}

const (
	defaultHistoryBytes = 64 << 20
	// usualHistoryBytes are kept whoever needs them.
	usualHistoryBytes       = 48 << 20
	defaultProgressInterval = 5 * time.Second

	// leaderlessLimit is how long a stream that requires a leader outlasts its
	// loss. Elections are far shorter.
	leaderlessLimit = 3 * time.Second
	tickInterval    = 500 * time.Millisecond
	retryPause      = 20 * time.Millisecond
)

var errTooManyWatches = errors.New("keyspace: too many watches of this shard on this router")

// A Source reads from a shard's replicas.
type Source interface {
	Borrow(context.Context, shardclient.Read) (shardapi.Reply, *link.Buffer)
	View() shardclient.View
}

// Options configure a Hub.
type Options struct {
	Source Source
	// Header appends a response's header field.
	Header func(b []byte, revision int64) []byte
	// MoveState, unless it is nil, reads whether the keys came from another store, or have gone to one, so that no watch would hear of them.
	MoveState func(context.Context) (shardapi.MoveState, error)
	// EndStale, unless it is nil, ends the streams that must not be told the revision that has just been read.
	EndStale func(context.Context) error
	// KeepHistory, unless it is nil, tells the shard that a watcher is late. It is called about twice a second while one is.
	KeepHistory func(context.Context)
	// ProgressInterval is the time between notices to an idle watch that asked for them. Default 5 s.
	ProgressInterval time.Duration
	// HistoryBytes bounds recent history, and separately what catch-up has read. They
	// grow to that only while watchers that are reading are behind. Default 64 MiB.
	HistoryBytes int64
	Log          *slog.Logger
}

// Stats describe a hub. The counters run from its creation.
type Stats struct {
	Watches       int
	CatchingUp    int   // watches that wait for a catch-up read
	HistoryBytes  int64 // recent history and catch-up pages together
	FeedBytes     int64 // counter
	CatchUpBytes  int64 // counter
	CatchUpReads  int64 // counter
	OvertakeBytes int64 // counter
	// FeedLag is the revisions by which the feed is short of what the shard had a tick ago.
	FeedLag int64
}

// A Hub brings one shard's changes to its watchers.
type Hub struct {
	options Options
	limits  limits
	stop    context.CancelFunc
	running sync.WaitGroup

	feedWork, catchUpWork, overtakeWork, barrierWork, moveWork signal

	notices calendar

	opening   atomic.Pointer[shardapi.Opening] // as it was read for presentAt
	presentAt atomic.Int64                     // a compaction revision at which the shard had not moved out
	skippedTo atomic.Int64                     // the last one that the feed has skipped to

	nextMu      sync.Mutex
	nextBarrier *barrier // not yet begun

	// Watches come and go through turnstile, so that deliveries wait for mu behind one of them and not a crowd.
	turnstile  sync.Mutex
	mu         sync.Mutex
	interests  index[interest]
	rangeBytes int
	stats      Stats

	head   int64 // every interest's trail is complete from its since through head
	known  int64 // the newest revision that a barrier has read
	due    int64 // a revision that the shard had a tick ago or more; the feed is late if head is before it
	goneAt int64 // the newest compaction revision at which the shard had moved out
	ticks  int32
	recent history
	feed   feedState
	gaps   gaps

	lateness lateness
	lagging  []*watcher // oldest first; may hold watchers that have since closed
	passed   bool       // the last catch-up read did nothing for the oldest of them
	lent     history
	chases   []*chase
	deserted map[*interest]struct{}
	stalls   map[*watcher]stall

	unfed      []*barrier // read, and waiting for head to reach them; about ascending
	needLeader map[*stream]struct{}
	needPass   map[*stream]struct{} // their progress requests were still unanswered after the last one
}

// NewHub returns a running hub. It reads nothing until it has a watcher.
func NewHub(o Options) *Hub {
	o.HistoryBytes = cmp.Or(o.HistoryBytes, defaultHistoryBytes)
	o.ProgressInterval = cmp.Or(o.ProgressInterval, defaultProgressInterval)
	ctx, stop := context.WithCancel(context.Background())
	h := &Hub{
		options:      o,
		limits:       defaultLimits,
		stop:         stop,
		feedWork:     newSignal(),
		catchUpWork:  newSignal(),
		overtakeWork: newSignal(),
		barrierWork:  newSignal(),
		moveWork:     newSignal(),
		recent:       history{limit: o.HistoryBytes},
		lent:         history{limit: o.HistoryBytes},
		needLeader:   make(map[*stream]struct{}),
		deserted:     make(map[*interest]struct{}),
		needPass:     make(map[*stream]struct{}),
	}
	if source, striped := o.Source.(stripedSource); striped {
		h.gaps = gaps{candidates: make(map[*watcher]struct{}), work: newSignal()}
		h.running.Go(func() { h.gaps.work.serve(ctx, h.tellOfGap) })
		h.running.Go(func() { h.watchStalls(ctx, source) })
	}
	if o.KeepHistory != nil {
		h.lateness.work = newSignal()
		h.running.Go(func() { h.tellOfLateness(ctx) })
	}
	h.running.Go(func() { h.feedWork.serve(ctx, h.poll) })
	for range barrierReaders {
		h.running.Go(func() { h.barrierWork.serve(ctx, h.readBarrier) })
	}
	for range catchUpReaders {
		h.running.Go(func() { h.catchUpWork.serve(ctx, h.catchUp) })
	}
	h.running.Go(func() { h.overtakeWork.serve(ctx, h.overtake) })
	h.running.Go(func() { h.moveWork.serve(ctx, h.learnOfMove) })
	h.running.Go(func() { h.tick(ctx) })
	h.running.Go(func() { h.notices.run(ctx, o.ProgressInterval) })
	return h
}

// Close stops the hub's reads and waits for them. Streams get nothing new from
// it afterwards; ending them is the server's job.
func (h *Hub) Close() {
	h.stop()
	h.running.Wait()
}

// Stats returns the hub's present figures.
func (h *Hub) Stats() Stats {
	h.mu.Lock()
	defer h.mu.Unlock()
	stats := h.stats
	stats.CatchingUp, stats.HistoryBytes = len(h.lagging), h.recent.bytes+h.lent.bytes
	for _, c := range h.chases {
		stats.CatchingUp += len(c.waiting)
	}
	if h.feedIsLateLocked() {
		stats.FeedLag = h.due - h.head
	}
	return stats
}

// revision returns the newest revision that the hub has heard of.
func (h *Hub) revision() int64 {
	reported := h.options.Source.View().Revision
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(reported, h.head, h.known)
}

func (h *Hub) leaderless() bool { return h.options.Source.View().LeaderlessFor >= leaderlessLimit }

// requireLeader has s told whenever the shard has been too long without a leader.
func (h *Hub) requireLeader(s *stream) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.needLeader[s] = struct{}{}
}

func (h *Hub) forget(s *stream) {
	h.mu.Lock()
	defer h.mu.Unlock()
	delete(h.needLeader, s)
}

func (h *Hub) tick(ctx context.Context) {
	for due := int64(0); pause.For(ctx, tickInterval); due = h.options.Source.View().Revision {
		leaderless := h.leaderless()
		var alarmed []*stream
		h.mu.Lock()
		h.desertLocked()
		h.narrowCoverLocked()
		if len(h.unfed) == 0 {
			clear(h.needPass)
		}
		h.ticks++
		h.checkLatenessLocked(due)
		h.recent.trim(h.ticks)
		h.lent.trim(h.ticks)
		if h.due = due; h.feedIsLateLocked() {
			h.overtakeWork.send()
		}
		if leaderless {
			for s := range h.needLeader {
				alarmed = append(alarmed, s)
			}
		}
		h.mu.Unlock()
		raise(leaderLost, alarmed)
	}
}

// A signal wakes a goroutine. Signals sent while it is busy count as one.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) send() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// serve calls work until it finds nothing to do, and again after each signal.
func (s signal) serve(ctx context.Context, work func(context.Context) bool) {
	for ctx.Err() == nil {
		if work(ctx) {
			continue
		}
		select {
		case <-s:
		case <-ctx.Done():
		}
	}
}
