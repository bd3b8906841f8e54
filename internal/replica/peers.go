package replica

import (
	"context"
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/netpace"
)

// The kinds of frame between replicas. transfer.go has those of a snapshot.
const (
	frameMessage = iota + 1
	frameChunk
	frameReceipt
	frameDiskRoom
	frameRelay   // an append to pass on, without its entries' data
	frameRelayed // an append that is passed on
	frameDigest
	frameCommonIndex
	frameDirectives     // that a stripe's leader has had from the ordering group
	frameOrderUnreached // by a stripe's leader
	frameLinkLoad
	frameTransfer // a transferHead, or the offset that answers it
)

// A peer is another replica of the shard. Each of a pair dials the other, and sends on what it dialed.
type peer struct {
	*topology.Replica
	ctx  context.Context // ends when it leaves the group, or gets another address
	part context.CancelFunc
	load atomic.Int64 // what its machine sends in a second for other shards, as it last said

	// The core's lock guards these.
	conn      *link.Conn // nil while there is none
	trips     tripMeter
	listening int         // connections that it has dialed
	common    commonIndex // as it last said, when it led
}

func (c *core) hello(to *topology.Replica, purpose link.Purpose) link.Hello {
	h := link.Hello{Cluster: c.Cluster.ID, Lineage: c.Cluster.Kin.Lineage(), Shard: c.self.Shard.Name, To: to.RaftID, From: c.self.RaftID, FromAddress: c.self.Address, Purpose: purpose}
	if purpose == link.Raft { // for firstOwnership; on any other connection it would be held against a file from before a split
		h.Claim = string(c.Cluster.Ownership(c.self.Shard).Append(nil))
	}
	return h
}

// dial returns a connection that closes when ctx ends, the peer moves, or hangUp is called.
func (c *core) dial(ctx context.Context, to *topology.Replica, purpose link.Purpose) (conn *link.Conn, hangUp func(), err error) {
	address, there, release := to.Locate(ctx)
	if conn, err = link.Dial(there, address, c.Trust.ClientTLSTo(c.Cluster.PassesFor(to)), c.hello(to, purpose)); err != nil {
		release()
		return nil, nil, err
	}
	context.AfterFunc(there, conn.Close)
	context.AfterFunc(there, c.Trust.HoldDialed(conn.TLS, conn.Close))
	return conn, release, nil
}

// pace has a connection give way according to what it carries.
func (c *core) pace(conn *link.Conn, purpose link.Purpose) {
	need := (*netpace.Need)(&c.link.shared.NeededAt)
	switch policy := c.self.Shard.Class.Policy(); {
	case purpose == link.Snapshots && !policy.Floods:
		conn.Pace(netpace.Repair, need)
	case purpose == link.Snapshots || purpose == link.Bulk:
		conn.Pace(netpace.Spare, need)
	case purpose == link.Writes || policy.Protected:
	case policy.Floods && purpose == link.Feed:
		conn.Pace(netpace.FloodFeed, need)
	case policy.Floods:
		conn.Pace(netpace.Flood, need)
	default:
		conn.Pace(netpace.Steady, need)
	}
}

// admitPeer refuses a member that has been removed. It also refuses one at an address that its machine no longer has,
// which could be a second voter with one ID. It calls hangUp if either comes about before release.
func (c *core) admitPeer(h link.Hello, certificate string, hangUp func()) (p *peer, release func(), err error) {
	c.drive(func(*consensus.Node) { c.peerKeeper.keepUp(c); p = c.peers[h.From] })
	switch {
	case h.To != c.self.RaftID:
		return nil, nil, fmt.Errorf("this %s is member %d of its shard, not %d", c.self.ID, c.self.RaftID, h.To)
	case p == nil:
		return nil, nil, fmt.Errorf("there is no member %d in the log or in the cluster file of %s", h.From, c.self.ID)
	case p.Address != h.FromAddress:
		return nil, nil, fmt.Errorf("%s is at %s in the cluster file of %s", p.ID, p.Address, c.self.ID)
	}
	if err := c.Cluster.PassesFor(p.Replica)(certificate); err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(p.ctx, hangUp)
	return p, func() { stop() }, nil
}

func (c *core) keepConnected(p *peer) {
	refused := func(err error) { c.Log.Error("cannot connect to a replica", "address", p.Address, "error", err) }
	hello := func() link.Hello { return c.hello(p.Replica, link.Raft) }
	link.Maintain(p.ctx, p.Replica, c.Trust.ClientTLSTo(c.Cluster.PassesFor(p.Replica)), hello, refused, func(conn *link.Conn) {
		defer c.Trust.HoldDialed(conn.TLS, conn.Close)()
		defer c.versions.hold(conn.Version, conn.Close)()
		if c.versions.check(conn.Version) != nil {
			return // the peer hears why when it dials
		}
		c.pace(conn, link.Raft)
		c.mu.Lock()
		p.conn = conn
		c.mu.Unlock()
		_, _, _ = conn.Receive() // nothing comes back but pings, so this waits for the end
		c.mu.Lock()
		p.conn = nil
		c.mu.Unlock()
	})
}

func (c *core) servePeer(conn *link.Conn, p *peer, claim string) {
	from := p.RaftID
	c.drive(func(*consensus.Node) { p.listening++ })
	defer c.drive(func(n *consensus.Node) {
		if p.listening--; c.ctx.Err() == nil {
			n.PeerLost(from)
		}
	})
	defer c.ahead.readAhead(from, 0, 0, 0)
	var toRelay []consensus.Message
	for wasBehind := false; ; {
		kind, payload, err := conn.Receive()
		if err != nil {
			return
		}
		if c.hearAside(p, kind, payload) {
			continue
		}
		m, err := consensus.ParseMessage(payload)
		if err != nil || m.From != from && kind != frameRelayed {
			return
		}
		var lo, hi uint64
		c.drive(func(n *consensus.Node) {
			switch sender := c.peers[m.From]; {
			case kind == frameRelay:
				toRelay = append(toRelay, m)
			case kind == frameRelayed && (sender == nil || sender.listening == 0):
				// The leader's own connection has closed. This would pass for a sign of life, and put the election off.
			case !c.catchUp.admits(&m):
			default:
				if m.Raft.GetType() == raftpb.MsgVoteResp && m.History == n.History {
					c.noteElectorLocked(claim)
				}
				c.relayer.planner.Heard(m.Raft, c.now())
				n.Step(m)
			}
			toRelay = c.relayer.passOn(n, toRelay, func() { c.sendBeaconsLocked(true) })
			lo, hi = n.Unsent(from)
		})
		if wasBehind || lo < hi {
			c.ahead.readAhead(from, lo, hi, c.self.Shard.Class.Policy().InflightBytes)
		}
		wasBehind = lo < hi
	}
}

// hearAside takes a frame that is no part of consensus, and reports false for any other.
func (c *core) hearAside(p *peer, kind link.Kind, payload []byte) bool {
	switch {
	case kind == frameDiskRoom:
		c.hearDiskRoom(p.RaftID, payload)
	case kind == frameLinkLoad:
		r := codec.NewReader(payload)
		p.load.Store(r.Int())
	case kind == frameDigest:
		c.comparer.hearDigest(p.RaftID, payload)
	case kind == frameOrderUnreached && c.stripe != nil:
		c.stripe.order.Wake()
	case kind == frameDirectives && c.stripe != nil:
		c.stripe.hearDirectives(p.RaftID, payload)
	case kind == frameCommonIndex:
		c.drive(func(*consensus.Node) { p.common.parse(payload) })
	default:
		return false
	}
	return true
}

// cutOffLocked names the peers with which a connection is missing, and reports whether that keeps this replica from following a leader.
func (c *core) cutOffLocked(node consensus.Status) (names []string, isolated bool) {
	for _, r := range c.group().Replicas {
		if p := c.peers[r.RaftID]; p != nil && (p.conn == nil || p.listening == 0) {
			names, isolated = append(names, r.ID), isolated || node.Leaderless || node.Leader == r.RaftID
		}
	}
	return names, isolated
}
