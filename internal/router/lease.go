package router

import (
	"context"
	"math/rand/v2"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// newLeaseID is random, so that routers and shards need not agree on anything.
func (s *shard) newLeaseID() int64 {
	if s.Shard == s.router.cluster.Default() {
		return shardapi.FirstDefaultShardsID + rand.Int64N(shardapi.DefaultShardsIDs)
	}
	return 1 + rand.Int64N(shardapi.FirstDefaultShardsID-1)
}

func (p *port) leaseGrant(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Lease)
	if !ok {
		return
	}
	ttl, id := fields[0], fields[1]
	if shardapi.IsDefaultShardsID(id) && p.home.Shard != p.cluster.Default() {
		c.fail(call, outcome{code: shardapi.LeaseExists})
		return
	}
	submit(call, c, shardapi.OpLeaseGrant, p.home.grantOf(call, ttl, id, c.ticket.Flow), nil)
}

// grantOf returns the body of a grant. It draws an ID if the client chose none.
func (s *shard) grantOf(call *rpc.Call, ttl, id int64, flow admission.Flow) []byte {
	if id == 0 {
		return encodeInts(ttl, s.newLeaseID(), int64(flow), 0, granterOf(call))
	}
	// Another shard may grant a chosen ID too. Serials that skip at random keep a third from taking their copies for one.
	return needingAudits(encodeInts(ttl, id, int64(flow), rand.Int64N(shardapi.SerialSkip), granterOf(call)), s.holders()...)
}

// grantAgain repeats a grant whose ID may be taken. The router's own choice is drawn again,
// and the client's may only be that of a lease which has ended, or been lost, and still has copies.
func (w *write) grantAgain(code shardapi.Code) {
	s := w.claim.shard
	ctx, cancel := context.WithDeadline(w.call.Context(), w.deadline())
	defer cancel()
	ttl, _ := etcdwire.Int(w.call.Body(), 1)
	id, _ := etcdwire.Int(w.call.Body(), 2)
	var err error
	if code == shardapi.Unaudited {
		err = s.awaitAudits(ctx, s.holders()...)
	} else if id != 0 {
		err = s.freeID(ctx, id)
	}
	switch w.ungranted = err != nil; {
	case err == nil:
		w.send(w.Op, s.grantOf(w.call, ttl, id, w.claim.ticket.Flow))
	case outcomeOf(err).code == shardapi.LeaseExists:
		w.Done(shardapi.Reply{Code: shardapi.LeaseExists})
	default:
		w.Done(shardapi.Reply{Code: shardapi.NoLeader})
	}
}

// freeID ends the copies that keep an ID from being granted, or fails if its lease lives.
func (s *shard) freeID(ctx context.Context, id int64) error {
	reply := s.readLatest(ctx, shardapi.OpLeaseTimeToLive, encodeInts(id))
	switch ttl, _ := etcdwire.Int(reply.Body, 3); {
	case reply.Code != shardapi.OK:
		return errorOf(reply)
	case ttl != -1:
		return outcome{code: shardapi.LeaseExists}
	}
	return s.endOrphans(ctx, id)
}

// ifServing marks a TimeToLive whose answer is for a client, and so must not come from a shard that is loading.
func ifServing(request []byte) []byte { return etcdwire.AppendInt(request, shardapi.ServingField, 1) }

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
		return p.home.respond(p.home.readLatest(ctx, shardapi.OpLeaseTimeToLive, ifServing(encodeInts(id))))
	})
}

func (p *port) leaseLeases(call *rpc.Call) {
	if c, _, ok := p.admitKeyless(call, access.Lease); ok {
		c.serveWhole(call, false, func(ctx context.Context, _ *room) (response, error) {
			return p.home.answerLatest(ctx, c.ticket, shardapi.OpLeaseLeases, nil)
		})
	}
}
