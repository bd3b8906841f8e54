package replica

import (
	"errors"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/threads"
)

const (
	sweepLookEvery  = time.Second
	longestSweepGap = time.Hour
	// closeAfter outlasts a write that was packed just before a router heard of a newer dictionary.
	closeAfter = shardapi.ResendWithin + 3*time.Second
)

// A sweeper is a replica's part in taking deleted text out of dictionaries. state/sweep.go has the protocol.
type sweeper struct {
	*core
	unsent atomic.Pointer[shardapi.Command] // for the leader's next entry
	stale  atomic.Pointer[staleFiles]
}

// staleFiles says that a snapshot up to an index, and its log, may have text which the state has discarded.
type staleFiles struct {
	through   uint64
	replaceAt time.Duration
}

// gap is the time between sweeps. A deleted value is kept as history anyway, so it follows that. Each sweep reads the shard, so it also grows with that.
func (s *sweeper) gap(stats state.Stats) time.Duration {
	const histories, bytesPerSecond = 6, 1 << 20
	return min(longestSweepGap, histories*min(s.self.Shard.HistoryAge, longestSweepGap)+time.Duration((stats.Unpacked()+stats.HistoryBytes)/bytesPerSecond)*time.Second)
}

// beginLoop has a leader begin sweeps. It goes by the shard's clock, so restarts and elections do not put them off.
func (s *sweeper) beginLoop() {
	for s.await(time.After(pause.ToBeat(sweepLookEvery))) {
		store := s.store.Load()
		if !s.comparer.leading() {
			s.learner.learned.Store(nil) // its text could be long deleted when this replica next leads
		} else if stats := store.Stats(); stats.Clock-stats.SweptAt >= s.gap(stats) && stats.Sweepable && !s.comparer.suspended() {
			if err := s.begin(store); err != nil && s.ctx.Err() == nil {
				s.Log.Warn("could not begin a sweep of the dictionaries", "error", err)
				s.await(time.After(time.Minute))
			}
		}
	}
}

func (s *sweeper) begin(store *state.Store) error {
	threads.Widen()
	before := store.Stats()
	trimmed, err := state.TrimNewest(store, s.ctx.Err)
	if err != nil {
		return err
	}
	// One that is learned meanwhile serves as well, since its samples were live.
	if replaced := func() bool { return store.Stats().Dictionary != before.Dictionary }; trimmed != nil && !replaced() && store == s.store.Load() {
		s.learner.learned.CompareAndSwap(nil, trimmed)
		if err := awaitStep(s.ctx, replaced); err != nil {
			return err
		}
	}
	oldest := store.Stats().Dictionary
	if !s.await(time.After(closeAfter)) || !s.comparer.leading() {
		return nil
	}
	s.unsent.Store(&shardapi.Command{Op: shardapi.OpSweep, Body: codec.AppendUint(nil, uint64(oldest))})
	defer s.unsent.Store(nil)
	return awaitStep(s.ctx, func() bool { return store.Stats().SweptAt != before.SweptAt })
}

// finishLoop does this replica's work for each sweep in the log.
func (s *sweeper) finishLoop() {
	for s.await(time.After(pause.ToBeat(sweepLookEvery))) {
		if sweep := state.TakeSweep(s.store.Load()); sweep != nil {
			if err := s.finish(sweep); err != nil && s.ctx.Err() == nil {
				s.Log.Warn("left the dictionaries to the next sweep", "why", err)
			}
		}
	}
}

var errSlowSweep = errors.New("the history that is kept for this one has outgrown the replica's memory")

func (s *sweeper) finish(sweep *state.Sweep) error {
	threads.Widen()
	began := s.store.Load().Stats()
	if err := sweep.Read(func() error {
		if s.pinsTooMuch(began) {
			return errSlowSweep
		}
		return s.ctx.Err()
	}); err != nil {
		return err
	}
	done, discarded, err := sweep.Finish()
	for !done && err == nil && s.await(time.After(pause.ToBeat(sweepLookEvery))) {
		done, discarded, err = sweep.Finish()
	}
	if !discarded {
		return err
	}
	through, err := s.log.EndSegment() // or the entries that come while the snapshot is saved would keep that file
	if err != nil {
		return err
	}
	// A busy shard soon saves a snapshot anyway, and the replicas of a quiet one take turns.
	s.stale.Store(&staleFiles{through, s.now() + s.gap(s.store.Load().Stats())/60*time.Duration(1+s.self.RaftID%5)})
	s.Log.Info("swept the dictionaries", "held", len(s.store.Load().Dictionaries()))
	return nil
}

// overdue returns the index through which the files have kept discarded text for long enough, or 0.
func (s *sweeper) overdue() uint64 {
	if stale := s.stale.Load(); stale != nil && s.now() >= stale.replaceAt {
		return stale.through
	}
	return 0
}
