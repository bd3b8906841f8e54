package router

import (
	"context"
	"math"
	"math/rand/v2"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

func (p *port) leaseGrant(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Lease)
	if !ok {
		return
	}
	ttl, id := fields[0], fields[1]
	if id == 0 {
		id = 1 + rand.Int64N(math.MaxInt64) // random, so that routers and shards need not agree on anything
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
