package replica

import (
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/replica/relay"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
)

// A relayer is a replica's part in what package relay describes, as a leader and as a follower. All but its loop needs the core's lock.
type relayer struct {
	*opening
	peers     map[uint64]*peer // the core's
	planner   relay.Planner
	load      *linkLoad
	toldAt    time.Duration // of that load
	jobs      *mailbox[relayJob]
	until     time.Duration // until when beacons say that this follower relays
	fullUntil time.Duration // until when this leader counts its link as too small for two copies of the log
}

func newRelayer(o *opening, peers map[uint64]*peer, load *linkLoad) *relayer {
	return &relayer{opening: o, peers: peers, load: load, jobs: newMailbox[relayJob]()}
}

// send sends a message to a peer, by way of another if it may and that spares this machine's link.
func (r *relayer) send(to *peer, m consensus.Message, unstriped bool) {
	var via uint64
	if unstriped && r.needsRelay() {
		via = r.planner.Route(m.Raft, r.now(), r.mayRelay)
	}
	if via == 0 {
		to.conn.Send(frameMessage, m.Append)
		return
	}
	m.Raft = relay.Strip(m.Raft)
	r.metrics.relayed.Add(float64(len(m.Raft.GetEntries())))
	r.peers[via].conn.Send(frameRelay, m.Append)
}

// mayRelay passes over a follower whose machine sends much more for other shards than another's does.
// A flood gives way to those, so the follower behind it would get only what they leave.
func (r *relayer) mayRelay(id uint64) bool {
	const busy, muchMore = 64 << 20, 16 << 20 // less than half a gigabit leaves room on any link
	p := r.peers[id]
	if p == nil || p.conn == nil {
		return false
	}
	for _, other := range r.peers {
		if other.conn != nil && p.load.Load() > max(busy, other.load.Load()+muchMore) {
			return false
		}
	}
	return true
}

// tellLoad tells a bulk shard's leader on another machine how busy this one's link is.
func (r *relayer) tellLoad(n *consensus.Node) {
	if now := r.now(); now-r.toldAt >= beaconEvery && r.self.Shard.Class.Policy().Floods && len(r.self.Shard.Served().Stripes) == 0 {
		r.toldAt = now
		if p := r.peers[n.Status().Leader]; p != nil && p.conn != nil && p.conn.Remote() {
			load := r.load.othersPerSecond(now)
			p.conn.Send(frameLinkLoad, func(b []byte) []byte { return codec.AppendInt(b, load) })
		}
	}
}

// needsRelay reports whether a relay is worth the pause that its loss would cause. A flood's always is, and a critical shard's never.
func (r *relayer) needsRelay() bool {
	const fullFor = 30 * time.Second
	policy := r.self.Shard.Class.Policy()
	if !policy.Floods && !policy.Protected && r.linkTaken() {
		r.fullUntil = r.now() + fullFor
	}
	return policy.Floods || r.now() < r.fullUntil
}

// linkTaken reports whether the log leaves no room on this machine's link for a feed.
// If only some peers' ways are full, the fault is at their ends.
func (r *relayer) linkTaken() bool {
	held, free := false, false
	for _, p := range r.peers {
		if p.conn != nil {
			held, free = held || p.conn.HeldBack(), free || !p.conn.HeldBack()
		}
	}
	return r.now() < r.until || held && !free
}

// A relayJob is a leader's stripped append, and the last of its entries: those that are not in the log yet.
type relayJob struct {
	consensus.Message
	to       *link.Conn
	unsynced []*raftpb.Entry
}

// passOn starts to relay appends, in order, and returns those whose entries have yet to arrive.
// On taking up the role it calls announce, so that routers take their feeds elsewhere before those fill this machine's link.
func (r *relayer) passOn(n *consensus.Node, appends []consensus.Message, announce func()) []consensus.Message {
	for ; len(appends) > 0; appends = appends[1:] {
		m := appends[0]
		unsynced, arrived := n.Unsynced(m.Raft.GetIndex()+1, relay.Last(m.Raft)+1)
		if !arrived {
			break
		}
		if to := r.peers[m.Raft.GetTo()]; to != nil && to.conn != nil && m.History == n.History {
			r.jobs.put(relayJob{m, to.conn, unsynced})
			now, until := r.now(), r.until
			if r.until = now + time.Second; now >= until {
				announce()
			}
		}
	}
	return appends
}

// loop may read the disk, which must not hold up this replica's own appends. What it cannot fill in is lost, and Raft sends it again.
func (r *relayer) loop() {
	for jobs := range r.jobs.batches(r.ctx) {
		for _, job := range jobs {
			var synced []*raftpb.Entry
			if lo, hi := job.Raft.GetIndex()+1, relay.Last(job.Raft)+1-uint64(len(job.unsynced)); lo < hi {
				synced, _ = r.log.Entries(lo, hi, math.MaxUint64)
			}
			if relay.Fill(job.Raft, append(synced, job.unsynced...)) {
				r.load.passedOn.Add(int64(relay.DataBytes(job.Raft)))
				job.to.Send(frameRelayed, job.Append)
			}
		}
	}
}
