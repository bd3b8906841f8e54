package router

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// leases returns the way to the TTL leases that s has granted, with their parts in other shards.
func (s *shard) leases() leaseparts.Home {
	return leaseparts.Home{
		Name:    s.Name,
		Holders: func() []string { return s.router.cluster.Latest().Holders(s.Name) },
		Class: func(name string) topology.Class {
			if known := s.router.cluster.Latest().Shard(name); known != nil {
				return known.Class
			}
			return topology.Normal
		},
		Shards: func(name string) leaseparts.Shard {
			if holder := s.router.reach(name); holder != nil {
				return holder.client
			}
			return nil
		},
	}
}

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
	switch grant := p.home.grantOf(call, ttl, id, c.ticket.Flow); {
	case !shardapi.IsDefaultShardsID(id):
		submit(call, c, shardapi.OpLeaseGrant, grant, nil)
	case p.home.Shard != p.cluster.Default():
		c.fail(call, outcome{code: shardapi.LeaseExists})
	case c.startServing(call):
		go c.grantDrawnID(call, id, grant)
	}
}

// grantDrawnID serves a client that has chosen an ID of the kind that routers draw, and which may therefore have a past.
func (c claim) grantDrawnID(call *rpc.Call, id int64, grant []byte) {
	defer c.stopWaiting()
	ctx, cancel := context.WithDeadline(call.Context(), c.limit())
	defer cancel()
	if err := c.shard.leases().FreeEverywhere(ctx, id); err != nil {
		c.fail(call, c.shard.notInDoubt(err))
	} else {
		submit(call, c, shardapi.OpLeaseGrant, grant, nil)
	}
}

// grantOf returns the body of a grant. It draws an ID if the client chose none.
func (s *shard) grantOf(call *rpc.Call, ttl, id int64, flow admission.Flow) []byte {
	return leaseparts.AskingFacts(encodeInts(ttl, cmp.Or(id, s.newLeaseID()), int64(flow), 0, granterOf(trust.Identity(call.Peer().TLS))))
}

// grantAgain repeats a grant whose ID is taken. The router's own choice is drawn again,
// and the client's may only be that of a lease whose Revoke has not reached all its parts.
func (w *write) grantAgain() {
	s := w.claim.shard
	ctx, cancel := context.WithDeadline(w.call.Context(), w.deadline())
	defer cancel()
	ttl, _ := etcdwire.Int(w.call.Body(), 1)
	id, _ := etcdwire.Int(w.call.Body(), 2)
	var err error
	if id != 0 {
		err = s.leases().Free(ctx, id)
	}
	if w.ungranted = err != nil; w.ungranted {
		o := s.notInDoubt(err)
		w.Done(shardapi.Reply{Code: o.code, RetryAfter: o.retryAfter})
	} else {
		w.send(w.Op, s.grantOf(w.call, ttl, id, w.claim.ticket.Flow))
	}
}

func (p *port) leaseLeases(call *rpc.Call) {
	if c, _, ok := p.admitKeyless(call, access.Lease); ok {
		c.serveWhole(call, false, func(ctx context.Context, _ *room) (response, error) {
			return p.home.answerLatest(ctx, c.ticket, shardapi.OpLeaseLeases, nil)
		})
	}
}

// checkLeaseOfLock is locks.Port.CheckLease.
func (p *port) checkLeaseOfLock(ctx context.Context, key []byte, id int64) error {
	s, err := p.route("lock or election", []etcdwire.Span{{Key: key}})
	if err != nil {
		return err
	}
	var notDown leaseparts.Shards = func(name string) leaseparts.Shard {
		if other := s.router.reach(name); other != nil && (other == s || !other.isDown()) {
			return other.client
		}
		return nil
	}
	switch err := notDown.VouchForLock(ctx, s.Name, id); {
	case err == nil:
		return nil
	case errors.Is(err, leaseparts.ErrUnrenewable):
		return outcome{code: shardapi.LeaseUnrenewable}
	case leaseparts.CodeOf(err) == shardapi.LeaseNotFound:
		return rpctypes.ErrGRPCLeaseNotFound
	default:
		return s.notInDoubt(err)
	}
}
