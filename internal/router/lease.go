package router

import (
	"context"
	"math/rand/v2"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// Only the default shard grants IDs that have this mark in their top 16 bits.
// So no other shard's own lease can be taken for a copy of one.
const defaultShardsMark, markShift = 0x7b5e, 48

func isDefaultShardsID(id int64) bool { return id>>markShift == defaultShardsMark }

// newLeaseID is random, so that routers and shards need not agree on anything.
func (s *shard) newLeaseID() int64 {
	if s.Shard == s.router.cluster.Default() {
		return defaultShardsMark<<markShift | rand.Int64N(1<<markShift)
	}
	return 1 + rand.Int64N(defaultShardsMark<<markShift-1)
}

func (p *port) leaseGrant(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Lease)
	if !ok {
		return
	}
	// Another shard may grant a chosen ID too. Serials that skip at random keep a third from taking their copies for one.
	ttl, id, skip := fields[0], fields[1], rand.Int64N(1<<24)
	switch {
	case id == 0:
		id, skip = p.home.newLeaseID(), 0
	case isDefaultShardsID(id) && p.home.Shard != p.cluster.Default():
		c.fail(call, outcome{code: shardapi.LeaseExists})
		return
	}
	submit(call, c, shardapi.OpLeaseGrant, encodeInts(ttl, id, int64(c.ticket.Flow), skip, granterOf(call)), nil)
}

// grantAgain repeats a grant whose ID was taken. The router's own choice is drawn again,
// and the client's may only be that of a lease which has ended and still has copies.
func (w *write) grantAgain() {
	w.regranted = true
	s := w.claim.shard
	ctx, cancel := context.WithDeadline(w.call.Context(), w.deadline())
	defer cancel()
	ttl, _ := etcdwire.Int(w.call.Body(), 1)
	if id, _ := etcdwire.Int(w.call.Body(), 2); id == 0 {
		w.Body = encodeInts(ttl, s.newLeaseID(), int64(w.claim.ticket.Flow), 0, granterOf(w.call))
	} else if s.endOrphans(ctx, id) != nil {
		w.Done(shardapi.Reply{Code: shardapi.NoLeader})
		return
	}
	w.send(w.Op, w.Body)
}

func (p *port) leaseTimeToLive(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Lease)
	if !ok {
		return
	}
	id, withKeys := fields[0], fields[1] != 0
	c.serveWhole(call, false, func(ctx context.Context, _ *room) (response, error) {
		if withKeys {
			return p.leaseWithKeys(ctx, c.ticket, trust.Identity(call.Peer().TLS), access.Get, id)
		}
		return p.home.respond(p.home.readLatest(ctx, shardapi.OpLeaseTimeToLive, call.Body()))
	})
}

func (p *port) leaseLeases(call *rpc.Call) {
	if c, _, ok := p.admitKeyless(call, access.Lease); ok {
		c.serveWhole(call, false, func(ctx context.Context, _ *room) (response, error) {
			return p.home.answerLatest(ctx, c.ticket, shardapi.OpLeaseLeases, nil)
		})
	}
}
