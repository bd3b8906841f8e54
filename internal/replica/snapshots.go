package replica

import (
	"context"
	"errors"
	"io"
	"math"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/threads"
)

const (
	// spareLogBytes of log are never worth a snapshot.
	spareLogBytes = 8 << 20

	// longLogBytes take several seconds to replay.
	longLogBytes = 2 << 30

	// No replica that keeps up has farBehindBytes of log to apply.
	farBehindBytes = 64 << 20

	// A byte of log takes about replayCost times as long to replay as a byte of snapshot takes to load.
	replayCost = 4
	// A log that grows by less than this in a second leaves the disk room for snapshots that only shorten a restart.
	calmLogBytes = 4 << 20

	// A lean snapshot frees no log until its history has been compacted. It is for a shard that has much history, and not for long.
	leanHistoryAge = 30 * time.Second
	leanSpareTime  = 10 * time.Second // that it waits beyond twice the age of its history
	leanCheckEvery = 100 * time.Millisecond

	snapshotCheckEvery = time.Second
	snapshotRetryAfter = 10 * time.Second
	nudgeEvery         = 500 * time.Millisecond // since no entry comes without a quorum, or to a full disk
)

// A saver decides when the state is worth saving as a snapshot, and saves it. It also replaces lost files: see lostfiles.go.
type saver struct {
	*opening
	gauge *diskGauge
	drive driver
	// Only the applier may take a snapshot. It looks for an order after each round of its jobs.
	orders    chan snapshotOrder
	applyJobs *mailbox[applyJob]
	// bookkeepingBytes is what the last snapshot had beyond keys and values, such as leases and directives. The next will hardly free it.
	bookkeepingBytes atomic.Int64
	replay           replay
	owedToPeer       func() bool // a snapshot is, in place of entries that it has declined
}

func newSaver(o *opening, gauge *diskGauge, drive driver, applyJobs *mailbox[applyJob]) *saver {
	return &saver{opening: o, gauge: gauge, drive: drive, orders: make(chan snapshotOrder), applyJobs: applyJobs, replay: replay{wake: make(chan struct{}, 1)}}
}

// A takenSnapshot is the state at one position. Writing it fails if the state is replaced meanwhile.
type takenSnapshot struct {
	*state.Snapshot
	at    consensus.Position
	conf  *roster.Roster
	stats state.Stats
}

type snapshotOrder struct {
	take  func(*state.Store) *state.Snapshot
	taken chan<- takenSnapshot
}

// takeSnapshot asks the applier for the state as it is after the next entry, or the next of the nudges, which may be nil. The caller closes it.
func (s *saver) takeSnapshot(ctx context.Context, take func(*state.Store) *state.Snapshot, nudges <-chan time.Time) (takenSnapshot, error) {
	threads.Widen()
	taken := make(chan takenSnapshot, 1)
	for {
		select {
		case s.orders <- snapshotOrder{take, taken}:
			return <-taken, nil
		case <-nudges:
			s.applyJobs.put(applyJob{nudge: true})
		case <-ctx.Done():
			return takenSnapshot{}, ctx.Err()
		}
	}
}

// takeComplete is takeSnapshot for a whole one, of a state that has all its history.
func (s *saver) takeComplete(ctx context.Context) (takenSnapshot, error) {
	for {
		snapshot, err := s.takeSnapshot(ctx, (*state.Store).Snapshot, nil)
		if err != nil || !snapshot.stats.Incomplete {
			return snapshot, err
		}
		snapshot.Close()
	}
}

// loop saves a snapshot whenever one is due, or wanted.
func (s *saver) loop(wanted func() bool) {
	growth := logGrowth{at: s.now(), bytes: s.log.Sizes().SinceSnapshot}
	var retryAt time.Duration
	for {
		select {
		case <-time.After(pause.ToBeat(snapshotCheckEvery)):
		case <-s.replay.wake:
		case <-s.ctx.Done():
			return
		}
		awaited := s.replay.wantsSnapshot()
		if damage := s.log.CheckFiles(); damage != nil {
			s.mendFiles(damage)
		}
		sizes := s.log.Sizes()
		growth.observe(sizes.SinceSnapshot, s.diskPace.Saturated(), s.now())
		worthSaving := func() bool {
			return s.snapshotDue() || s.replayIsLong() || growth.calm() && slowToReplay(sizes, s.stagger(s.self.Shard.Class.Policy().ReplayBytes))
		}
		save, due := s.shrink, s.hasGap() && s.shrinkDue()
		if s.readable.Load() {
			save, due = s.saveSnapshot, awaited || wanted() || worthSaving() && !s.isCatchingUp(sizes)
		}
		if due && s.now() >= retryAt {
			if err := s.gauge.freeBy(save); err != nil && s.ctx.Err() == nil {
				s.Log.Warn("could not save a snapshot", "error", err)
				retryAt = s.now() + snapshotRetryAfter
			}
		}
		if awaited {
			s.replay.attempted(s.now())
		}
	}
}

// isCatchingUp reports whether much of the log has yet to be applied, so that a snapshot would be due again at once. A tight disk cannot wait.
func (s *saver) isCatchingUp(sizes wal.Sizes) bool {
	var applied uint64
	s.drive(func(n *consensus.Node) { applied = n.Status().Applied.Index })
	room, _ := s.gauge.measure()
	return room.ample() && s.log.BytesThrough(math.MaxUint64)-s.log.BytesThrough(applied) > max(farBehindBytes, sizes.SinceSnapshot/4)
}

// A logGrowth is how quickly a log has lately grown. It follows a rise at once, and a fall over some seconds, so that a pause in a flood is no calm.
type logGrowth struct {
	at        time.Duration
	bytes     int64
	perSecond float64
}

// observe takes the log's size. On a saturated disk, which may be what keeps the log from growing, it assumes a flood.
func (g *logGrowth) observe(bytes int64, saturated bool, now time.Duration) {
	const fade, flood = 0.75, 16 * calmLogBytes
	if saturated {
		g.perSecond = flood
	}
	if bytes >= g.bytes { // otherwise a snapshot has taken their place
		g.perSecond = max(float64(bytes-g.bytes)/max(now-g.at, snapshotCheckEvery).Seconds(), fade*g.perSecond)
	}
	g.at, g.bytes = now, bytes
}

func (g *logGrowth) calm() bool { return g.perSecond < calmLogBytes }

// slowToReplay reports whether a restart would spend longer on the log than on the snapshot.
func slowToReplay(sizes wal.Sizes, leastBytes int64) bool {
	return sizes.SinceSnapshot > max(leastBytes, sizes.Snapshot/replayCost)
}

// diskAllowance is the size that the files may reach before a snapshot is due.
func (s *saver) diskAllowance() int64 {
	store := s.store.Load()
	stats, unsaved := store.Stats(), int64(0)
	if s.self.Shard.Class.Policy().Floods && stats.UnsavedBytes > 0 { // its snapshots are small, but that is no reason for more of them
		unsaved = min(stats.UnsavedBytes, store.RetiredIn(floodHistoryAge))
	}
	// A state that is mostly history is soon replaced, so each snapshot of it buys little.
	allowance := spareLogBytes + s.wholeBytes() + unsaved + max(0, stats.HistoryBytes+unsaved-stats.LiveBytes)
	return s.stagger(allowance)
}

// wholeBytes is about the most that a snapshot would take now.
func (s *saver) wholeBytes() int64 {
	stats := s.store.Load().Stats()
	return stats.LiveBytes + stats.HistoryBytes + s.bookkeepingBytes.Load()
}

// stagger makes a limit differ between replicas, so that they do not all save at once.
func (s *saver) stagger(limit int64) int64 { return limit + limit/8*int64(s.self.RaftID%4) }

// snapshotDue reports whether a snapshot would free enough, or save enough replay, to be worth writing.
// A log of keys that are all still there is as small as their snapshot would be.
func (s *saver) snapshotDue() bool {
	sizes, allowance := s.log.Sizes(), s.diskAllowance()
	if !s.self.Shard.Class.Policy().Floods && sizes.SinceSnapshot > max(s.stagger(longLogBytes), sizes.Snapshot) {
		return true // for the sake of a quick restart, which a bulk shard trades for its write rate
	}
	if room, kept := s.gauge.measure(); room.tight() && sizes.Snapshot+sizes.SinceSnapshot > worthShrinking(kept) &&
		(sizes.SinceSnapshot > spareLogBytes || sizes.Snapshot > worthShrinking(s.wholeBytes())) {
		return true
	}
	return sizes.Snapshot+sizes.SinceSnapshot > allowance &&
		(sizes.SinceSnapshot > sizes.Snapshot/2 || sizes.Snapshot > 2*allowance)
}

// worthShrinking is the size from which a tight disk's files should give way to a snapshot of so many bytes.
func worthShrinking(snapshotBytes int64) int64 {
	return spareLogBytes + snapshotBytes + snapshotBytes/4
}

// saveSnapshot saves a lean snapshot if that promises to be much smaller, and otherwise, or if it proves of no use, a whole one.
func (s *saver) saveSnapshot() error {
	if leanPromises(s.store.Load().Stats()) && !s.isAwaited() && !s.replayIsLong() {
		err := s.save((*state.Store).LeanSnapshot, s.log.SaveSnapshot)
		if !errors.Is(err, errNotCompacted) && !errors.Is(err, state.ErrHistoryNeeded) {
			return err
		}
		s.Log.Info("a snapshot will need its history", "why", err)
	}
	return s.save((*state.Store).Snapshot, s.log.SaveSnapshot)
}

// isAwaited reports whether somebody waits for the next snapshot, which therefore must not wait for a compaction.
func (s *saver) isAwaited() bool { return s.replay.wantsSnapshot() || s.owedToPeer() }

func leanPromises(s state.Stats) bool {
	return s.CompactRevision > 0 && s.HistoryAge <= leanHistoryAge && s.HistoryBytes >= s.LiveBytes/2
}

// A snapshotWriter is one of the log's ways to save a snapshot.
type snapshotWriter func(*raftpb.SnapshotMetadata, func(io.Writer) error) error

func (s *saver) save(take func(*state.Store) *state.Snapshot, write snapshotWriter) error {
	snapshot, err := s.takeSnapshot(s.ctx, take, time.Tick(nudgeEvery))
	if err != nil {
		return err
	}
	defer snapshot.Close()
	began, took, applying := s.now(), time.Duration(0), s.replay.applying.Load()
	meta := consensus.Metadata(snapshot.at, *snapshot.conf)
	err = write(meta, func(w io.Writer) error {
		if _, err := snapshot.WriteTo(cancelableWriter{s.ctx, w}); err != nil {
			return err
		}
		if usable, _ := snapshot.Usable(); !usable {
			snapshot.Close() // a lean one waits for the very history that it holds to go
		}
		took = s.now() - began
		return s.awaitUsable(snapshot, began)
	})
	if err == nil {
		s.replay.covered.Store(applying)
		s.replay.saving.Store(int64(took))
		size := s.log.Sizes().Snapshot
		s.bookkeepingBytes.Store(max(0, size-snapshot.stats.LiveBytes-snapshot.stats.HistoryBytes))
		s.Log.Info("saved a snapshot", "index", snapshot.at.Index, "bytes", size, "took", took.Round(time.Millisecond), "then_waited", (s.now() - began - took).Round(time.Millisecond))
	}
	return err
}

var errNotCompacted = errors.New("the history that the snapshot lacks has not been compacted")

func (s *saver) awaitUsable(snapshot takenSnapshot, takenAt time.Duration) error {
	for {
		var logged bool
		s.drive(func(n *consensus.Node) { logged = n.MaySnapshot(snapshot.at.Index) })
		usable, err := snapshot.Usable()
		if (usable && logged) || err != nil {
			return err
		}
		if !usable {
			if damage := s.log.CheckFiles(); damage != nil {
				return damage // a whole snapshot must replace the files now
			}
			if s.now()-takenAt > 2*snapshot.stats.HistoryAge+leanSpareTime || s.isAwaited() {
				return errNotCompacted
			}
		}
		if !s.await(time.After(leanCheckEvery)) {
			return s.ctx.Err()
		}
	}
}

type cancelableWriter struct {
	ctx context.Context
	io.Writer
}

func (w cancelableWriter) Write(p []byte) (int, error) {
	if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	return w.Writer.Write(p)
}

// shrinkLoop replaces the log of a replica that awaits room with a snapshot, if that is much smaller.
func (s *saver) shrinkLoop() {
	for wait := reopenEvery; s.await(time.After(wait)); {
		if s.replayed() && s.shrinkDue() {
			if err := s.gauge.freeBy(s.shrink); err != nil && s.ctx.Err() == nil {
				s.Log.Warn("could not save a snapshot", "error", err)
			}
			wait = snapshotRetryAfter
		}
	}
}
