package router

import (
	"context"
	"math/rand/v2"

	"example.com/keyspace.git/internal/cluster/access"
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
	ttl, id := fields[0], fields[1]
	switch {
	case id == 0:
		id = p.home.newLeaseID()
	case isDefaultShardsID(id) && p.home.Shard != p.cluster.Default():
		c.fail(call, outcome{code: shardapi.LeaseExists})
		return
	}
	submit(call, c, shardapi.OpLeaseGrant, encodeInts(ttl, id, int64(c.ticket.Flow)), nil)
}

func (p *port) leaseRevoke(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Lease)
	if !ok {
		return
	}
	id, identity := fields[0], trust.Identity(call.Peer().TLS)
	restricted := p.restricts(identity, access.Delete)
	if !p.reachesOthers && !restricted {
		submit(call, c, shardapi.OpLeaseRevoke, encodeInts(id), nil)
		return
	}
	c.serve(call, func(ctx context.Context) (response, error) {
		if restricted {
			if _, err := p.leaseWithKeys(ctx, c.ticket, identity, access.Delete, id); err != nil {
				return response{}, err
			}
		}
		if !p.reachesOthers {
			return p.home.respond(p.home.client.Do(ctx, shardapi.OpLeaseRevoke, encodeInts(id), c.ticket))
		}
		return p.revokeEverywhere(ctx, id, c.ticket)
	})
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
