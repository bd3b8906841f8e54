package replica

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/disk"
)

// However its disk came to be short, a follower gets back in if the shard's keys fit on that disk and a majority is sound.
// It has the leader shorten the history until a snapshot fits, and then asks for one. If only its own files are in the way, it deletes them.
// See journal/a-way-back-for-every-follower.md.

// After awaitCompactionFor it makes do with a snapshot that has much history, or seems too large: the file is compressed, and a flood leaves no less.
const awaitCompactionFor = 30 * time.Second

// A catchUpRoom is how many bytes a follower's disk would take, in either form.
type catchUpRoom struct{ log, snapshot int64 }

// catchUpRoom shares the log's room between the stripes of a disk, since they catch up at the same time.
func (r diskReserve) catchUpRoom(free int64) catchUpRoom {
	return catchUpRoom{log: max(free-r.least, 0) / r.mates, snapshot: disk.SnapshotRoom(free, r.saved)}
}

// fitsWell returns the size up to which a snapshot fits, and has too little history to take the room that writers need afterwards.
func (r catchUpRoom) fitsWell(keyBytes int64) int64 {
	const slack = 2 << 20 // by which a state may overrate its saved history, since it measures that in periods
	return min(r.snapshot, max(r.log/4, keyBytes+keyBytes/4+slack))
}

// A snapshotWait decides the steps of a follower that can go on only from its leader's snapshot.
type snapshotWait struct {
	began     time.Duration
	fittedAt  time.Duration // when its files were last not in the way
	declineAt time.Duration // the earliest
}

func beginSnapshotWait(now time.Duration) *snapshotWait {
	return &snapshotWait{began: now, fittedAt: now}
}

// waitSteps are what is to be done at one look.
type waitSteps struct {
	historyBytes int64 // to which the leader should shorten the history, or 0
	decline      bool  // the leader's log, so that it saves a snapshot
	abandon      bool  // its own files
}

// next takes the room beside the follower's files, and the room without them. Those are the same while it may yet shrink them itself.
func (w *snapshotWait) next(b backlog, beside, emptied catchUpRoom, now time.Duration) (steps waitSteps) {
	overdue, least := now-w.began > awaitCompactionFor, b.KeyBytes
	if overdue {
		least = b.StateBytes
	}
	if !b.CanSave && b.IsSnapshot {
		least = b.Bytes
	}
	room := beside
	if least > beside.snapshot && worthShrinking(least) <= emptied.snapshot {
		room = emptied
	} else {
		w.fittedAt = now
	}
	most := room.fitsWell(b.KeyBytes)
	if b.KeyBytes <= most {
		steps.historyBytes = max((most-b.KeyBytes)/2, 1) // the rest is for what is compacted, and still in its grace
	}
	ripe := b.StateBytes <= most || overdue
	if ripe && b.CanSave && now >= w.declineAt {
		steps.decline, w.declineAt = true, now+snapshotRetryAfter
	}
	steps.abandon = ripe && now-w.fittedAt > giveUpAfter // other replicas' snapshots take room for a while
	return steps
}

// errFilesInTheWay closes a core whose log is to be abandoned.
var errFilesInTheWay = errors.New("no space is left for the leader's snapshot beside its own files")

// roomWithoutFiles returns the room that a replica would have if it abandoned its log, given what is free.
func (s *saver) roomWithoutFiles(free int64) catchUpRoom {
	files := s.log.Sizes().Total
	if !s.replayed() || s.gauge.saving.Load() || !s.diskReserve.wouldKeep(files, free) {
		return s.diskReserve.catchUpRoom(free)
	}
	return s.diskReserve.catchUpRoom(free + files)
}

// wouldKeep reports whether a replica could count on the room of its files if it deleted them. It stops writing at its reserve, so if
// that has gone, another writer has filled the disk and would take that room too. Files that are most of the disk are themselves the cause.
func (r diskReserve) wouldKeep(files, free int64) bool {
	return r.least > 0 && free >= r.least/2 || files > r.size/2
}

// takeSteps takes those of a follower whose log is of use through an index.
func (o *opening) takeSteps(steps waitSteps, leader *topology.Replica, after uint64) {
	post := func(path string, within time.Duration) error {
		ctx, cancel := context.WithTimeout(o.ctx, within)
		defer cancel()
		return o.ask(ctx, leader, http.MethodPost, path, nil)
	}
	if steps.historyBytes != 0 {
		_ = post(fmt.Sprint("/shorten-history?bytes=", steps.historyBytes), backlogAnswerWithin) // an older build cannot
	}
	if steps.decline {
		if err := post(fmt.Sprint("/decline-log?after=", after), stepWithin); err != nil {
			o.Log.Warn("could not ask the leader for a snapshot", "error", err)
		}
	}
	if steps.abandon && o.isSpare(o.ctx) {
		o.fail(errFilesInTheWay)
	}
}

// abandonIfSpare follows the end of a core, since that may have acknowledged entries until then.
func (o *opening) abandonIfSpare(ctx context.Context, why error) error {
	if !errors.Is(why, errFilesInTheWay) || !o.isSpare(ctx) {
		return why
	}
	o.Log.Warn("deleting its files, to be rebuilt from peers", "why", why, "bytes", o.log.Sizes().Total)
	return errors.Join(why, o.log.Abandon())
}

// isSpare asks the peers whether they can do without this replica's log.
func (o *opening) isSpare(ctx context.Context) bool {
	var last consensus.Position
	last.Index, _ = o.log.LastIndex() // which has no error
	last.Term, _ = o.log.Term(last.Index)
	var peers []Status
	for _, r := range o.group().Replicas {
		if s, ok := o.statusOfPeer(ctx, r); ok {
			peers = append(peers, s)
		}
	}
	return supersede(peers, o.log.Standing().Name(), last)
}

// supersede reports whether some peers are a majority that commits, of which each has the whole state, and all that a log of a history has.
func supersede(peers []Status, history uint64, last consensus.Position) bool {
	peers = slices.DeleteFunc(peers, func(s Status) bool {
		behind := consensus.Position{Term: s.LastTerm, Index: s.LastIndex}.Before(last)
		return !s.Healthy || !s.Intact || s.History != history || behind || len(s.Differing) > 0
	})
	leader := slices.IndexFunc(peers, func(s Status) bool { return s.Role == RoleLeader })
	if leader < 0 {
		return false
	}
	voters := peers[leader].Voters
	return len(slices.DeleteFunc(peers, func(s Status) bool { return !slices.Contains(voters, s.Member) })) > len(voters)/2
}
