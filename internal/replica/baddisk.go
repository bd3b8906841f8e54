package replica

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/disk"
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
func (p *process) awaitRoom(ctx context.Context, log *wal.Log) error {
	c, err := newCore(p, log, false)
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { c.fail(ctx.Err()) })()
	p.unwritable.Store(c)
	defer p.unwritable.Store(nil)
	defer func() { c.saver.closeState(ctx, c.endedAt) }()
	return c.runLoops(context.WithoutCancel(ctx), c.applyLoop, c.saver.shrinkLoop, c.sweeper.finishLoop, c.awaitSmallerSnapshot, func() {
		for c.await(time.After(reopenEvery)) {
			if damage := log.CheckFiles(); damage != nil {
				c.fail(damage)
			} else if log.CheckRoom() == nil {
				c.fail(errors.New("the disk has room again"))
			}
		}
	})
}

// errSnapshotOffered asks for the log to be opened for writes, though the disk is full.
var errSnapshotOffered = errors.New("no space is left, and the leader's snapshot would free some")

// awaitSmallerSnapshot closes the core once the leader would answer its return with a snapshot that fits, and is much smaller than its files.
// Its own state may hold keys and history that the shard has since let go. If the leader would send its log instead, it is asked to drop that.
func (o *opening) awaitSmallerSnapshot() {
	for o.await(time.After(snapshotRetryAfter)) {
		last, _ := o.log.LastIndex()       // which has no error
		free, _ := o.files.Free(o.DataDir) // on an error, assume that nothing is free
		helps := func(bytes int64) bool {
			return bytes <= disk.SnapshotRoom(free, o.diskReserve.saved) && o.log.Sizes().Total > worthShrinking(bytes)
		}
		for _, r := range o.group().Replicas {
			switch s, ok := o.statusOfPeer(o.ctx, r); {
			case !ok || s.Role != RoleLeader:
			case s.FirstIndex > last+1 && helps(s.SnapshotBytes):
				o.fail(errSnapshotOffered)
			case helps(s.Bytes):
				o.declineLogOf(r, last)
			}
		}
	}
}

func (o *opening) declineLogOf(leader *topology.Replica, after uint64) {
	ctx, cancel := context.WithTimeout(o.ctx, stepWithin)
	defer cancel()
	if err := o.ask(ctx, leader, http.MethodPost, fmt.Sprint("/decline-log?after=", after), nil); err != nil {
		o.Log.Warn("could not ask the leader for a snapshot", "error", err)
	}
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
