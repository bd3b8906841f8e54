package replica

import (
	"context"
	"errors"
	"math"
	"net/http"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/wal"
)

// What a replica does while its disk is full or cannot be read.

// giveUpAfter is how long a file must fail to be read, or a state to be saved, before the peers may rebuild the replica.
const giveUpAfter = 10 * time.Second

// makeRoom returns an error if the disk takes no writes, even without the log that the snapshot covers.
func makeRoom(log *wal.Log) error {
	if log.CheckRoom() == nil {
		return nil
	}
	if err := log.Truncate(math.MaxUint64); err != nil {
		return err
	}
	return log.CheckRoom()
}

// An unwritableLog keeps its Node out of Raft. Such a Node still says how far its
// log reaches, which peers that have lost power must know before they can vote.
type unwritableLog struct{ consensus.Log }

func (l unwritableLog) Standing() wal.Standing {
	s := l.Log.Standing()
	s.Proven, s.Why = false, "it takes no writes"
	return s
}

// awaitRoom answers the peers' questions, and frees what it can, until the disk has room, the leader's snapshot would make some, a file is lost or ctx ends.
func (c *core) awaitRoom(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { c.fail(ctx.Err()) })()
	c.unwritable.Store(c)
	defer c.unwritable.Store(nil)
	defer func() { c.saver.closeState(ctx, c.endedAt) }()
	return c.runLoops(context.WithoutCancel(ctx), c.applyLoop, c.saver.shrinkLoop, c.sweeper.finishLoop, c.saver.awaitSmallerSnapshot, func() {
		for c.await(time.After(reopenEvery)) {
			if damage := c.log.CheckFiles(); damage != nil {
				c.fail(damage)
			} else if c.log.CheckRoom() == nil {
				c.fail(errors.New("the disk has room again"))
			}
		}
	})
}

// errSnapshotOffered asks for the log to be opened for writes, though the disk is full.
var errSnapshotOffered = errors.New("no space is left, and the leader's snapshot would free some")

// awaitSmallerSnapshot closes the core once the leader would answer its return with a snapshot that fits, and is much smaller than its files.
// Its own state may hold keys and history that the shard has since let go.
func (s *saver) awaitSmallerSnapshot() {
	if !s.await(time.After(snapshotRetryAfter)) {
		return
	}
	last, _ := s.log.LastIndex() // which has no error
	for wait := beginSnapshotWait(s.now()); s.await(time.After(snapshotCheckEvery)); {
		leader := s.leadingPeer(s.ctx)
		if leader == nil {
			continue
		}
		b, ok := s.askBacklog(leader, last)
		free, _ := s.files.Free(s.DataDir) // on an error, assume that nothing is free
		files := s.log.Sizes().Total
		room := catchUpRoom{log: s.diskReserve.catchUpRoom(free + files).log, snapshot: s.diskReserve.catchUpRoom(free).snapshot}
		switch {
		case ok && b.IsSnapshot && b.Bytes <= room.snapshot && files > worthShrinking(b.Bytes):
			s.fail(errSnapshotOffered)
		case ok && files > worthShrinking(b.KeyBytes):
			s.takeSteps(wait.next(b, room, s.roomWithoutFiles(free), s.now()), leader, last)
		default:
			wait = beginSnapshotWait(s.now())
		}
	}
}

// leadingPeer returns nil if none says that it leads.
func (p *process) leadingPeer(ctx context.Context) *topology.Replica {
	for _, r := range p.group().Replicas {
		if s, ok := p.statusOfPeer(ctx, r); ok && s.Role == RoleLeader {
			return r
		}
	}
	return nil
}

func (p *process) statusOfPeer(ctx context.Context, r *topology.Replica) (s Status, ok bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	ok = r.RaftID != p.self.RaftID && p.ask(ctx, r, http.MethodGet, "/status", &s) == nil && s.ID == r.ID
	return s, ok
}

// othersHoldAll reports whether a majority without this replica, whose log is closed, holds all the data.
// That is so if the shard has a leader that commits, or if the logs of a majority are intact, since each write reached one of them.
func (p *process) othersHoldAll(ctx context.Context) bool {
	replicas, intact := p.group().Replicas, map[uint64]int{} // by history
	return slices.ContainsFunc(replicas, func(r *topology.Replica) bool {
		s, ok := p.statusOfPeer(ctx, r)
		if !ok {
			return false
		}
		if s.Intact && slices.Equal(s.Voters, members(r.Shard)) { // while the members change, a write may have reached fewer
			intact[s.History]++
		}
		return s.Role == RoleLeader && s.Healthy || intact[s.History] > len(replicas)/2
	})
}
