package consensus

import (
	"log/slog"
	"math/rand/v2"
	"strings"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/keyspace.git/internal/replica/wal"
)

// A view is what all the parts of a Node know: the time, where Raft and the state stand, and what the peers last said.
// The election sets the timeout, and the recovery the lineage and a silent peer's heardAt. Only the Node changes the rest.
type view struct {
	id   uint64
	name func(id uint64) string
	raft *raft.RawNode
	rand *rand.Rand
	log  *slog.Logger
	now  int // ticks

	wal.Lineage
	role         raft.StateType
	term, leader uint64
	electedAt    int
	idle         bool // the leader beats slowly; see idle.go
	retired      bool // the log is being sealed or set aside, and the Node waits to be closed
	commit       uint64
	last         Position // of the log, synced or not
	applied      Position // of the state
	unsynced     unsynced
	health       health
	gap          *gap   // in the log, or nil
	quorumHeld   uint64 // a quorum has said that it holds the state through this index
	leaptTo      uint64 // where the last gap ended
	filledTo     uint64 // the index of the last snapshot that filled a gap

	members             membership
	peers               map[uint64]*peer
	timeout, minTimeout int // see timeout.go
}

// A peer is what another replica last said of itself.
type peer struct {
	heardAt               int // its last Raft message
	applied, held         uint64
	proven, behindGap     bool
	drowsy                bool
	compared              bool // its mileages, at least once
	diskTicks, applyTicks int  // the ages of its oldest jobs
	slowness              Slowness
	lateness              int
	distance              time.Duration
	unreached             Set // by its routers

	reaches                   uint64 // the end of its log, by its last answer to this leader, or 0
	nextProbeAt, nextResendAt int    // see probes.go
	snapshotsUnderWay         int
	unfilled                  [2]uint64 // the entries [lo, hi) of its gap that it will ask this replica for
}

// Serving reports whether the Node leads and has applied all that earlier leaders committed.
func (v *view) Serving() bool { return v.role == raft.StateLeader && v.applied.Term == v.term }

// Term returns the Node's current term.
func (v *view) Term() uint64 { return v.term }

// isFit reports whether a peer is proven and is answering.
func (v *view) isFit(id uint64) bool {
	p := v.peers[id]
	return p != nil && p.proven && v.now-p.heardAt <= 2*heartbeatTicks
}

func (v *view) couldSucceed(id uint64) bool {
	return v.isFit(id) && v.members.votes(id) && !v.peers[id].behindGap
}

// bestOf returns the replica that has applied most, of those that could succeed and are wanted, or 0.
func (v *view) bestOf(ids []uint64, wanted func(id uint64) bool) (best uint64) {
	for _, id := range ids {
		if v.couldSucceed(id) && wanted(id) && (best == 0 || v.peers[id].applied > v.peers[best].applied) {
			best = id
		}
	}
	return best
}

// quorumSilence returns the fewest ticks within which a quorum has been heard.
func (v *view) quorumSilence() int {
	return v.now - reachedBy(v.members.quorum(), v.members.voters, func(id uint64) int {
		if id == v.id {
			return v.now
		}
		return v.peers[id].heardAt
	})
}

func (v *view) names(ids []uint64) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = v.name(id)
	}
	return strings.Join(names, ", ")
}
