package router

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// An imported lease was granted on no port. The default shard keeps it, but its client may have been pointed at
// the port of the shard that has its keys. So a port whose shard has a part of such a lease passes calls on to the keeper.
// It may be unable to check the lease's other keys against the rules, so a client that they restrict must renew and revoke on the keeper's port.

// keeperOf returns the home of an imported lease, given the facts of its part in the port's shard. For any other facts it returns nil.
func (p *port) keeperOf(part shardapi.LeaseFacts) *shard {
	if part.Kind != shardapi.OpenPart || part.Grant != 0 {
		return nil
	}
	return p.reach(part.Home)
}

// timeByKeeper gives a part the time of its lease.
func timeByKeeper(ctx context.Context, keeper *shard, part gatheredLease) (gatheredLease, error) {
	whole, err := keeper.leases().Facts(ctx, part.ID)
	if err != nil || whole.Kind != shardapi.WholeLease || whole.Grant != 0 {
		return part.ended(), err
	}
	part.facts, part.GrantedTTL, part.TTL = whole, whole.TTL, int64(max(whole.Left-1, 0)/time.Second)
	return keeper.withParts(ctx, part, nil)
}

// revokeImported follows a Revoke that has found no lease of the port's own, and returns that reply unless the lease was imported.
func (p *port) revokeImported(ctx context.Context, t admission.Ticket, identity string, id int64, notFound shardapi.Reply) (shardapi.Reply, error) {
	part, err := p.home.leases().Facts(ctx, id)
	keeper := p.keeperOf(part)
	switch {
	case err != nil || keeper == nil:
		return notFound, err
	case p.restricts(identity, access.Delete):
		return notFound, outcome{code: shardapi.Denied}
	}
	reply, err := keeper.leases().Revoke(ctx, t, id, part.Grant)
	if err != nil || reply.Code != shardapi.OK {
		return reply, err
	}
	if reply = p.home.readLatest(ctx, shardapi.OpRevision, nil); reply.Code != shardapi.OK {
		return shardapi.Reply{Code: shardapi.Unknown}, nil // it has been revoked
	}
	return shardapi.Reply{Revision: reply.Revision}, nil
}

// renewImported returns the keeper's reply, with a revision of the port's shard.
func (r *renewal) renewImported(ctx context.Context, keeper *shard, revision int64) shardapi.Reply {
	if r.port.restricts(trust.Identity(r.stream.Peer().TLS), access.Put) {
		return shardapi.Reply{Code: shardapi.Denied}
	}
	var reply shardapi.Reply // with no TTL, as for a lease that has ended
	if whole, err := keeper.leases().Facts(ctx, r.id); err != nil {
		reply.Code = keeper.notInDoubt(err).code
	} else if whole.Kind == shardapi.WholeLease && whole.Grant == 0 {
		reply = keeper.client.Do(ctx, shardapi.OpLeaseKeepAlive, leaseparts.AskingFacts(encodeInts(r.id)), r.claim.ticket)
	}
	r.home, reply.Revision = keeper, revision
	return reply
}

// resendIfImported follows a write to the port's own shard that has not found a lease. It changed nothing.
func (w *write) resendIfImported() {
	ctx, cancel := context.WithDeadline(w.call.Context(), w.deadline())
	defer cancel()
	var request etcdwire.Request
	var keeper *shard
	var imported []int64
	p, op := w.claim.detour.port, w.claim.detour.op
	err := request.Parse(op, w.call.Body())
	for _, id := range leasesOf(request.Spans()) {
		var part shardapi.LeaseFacts
		if err == nil {
			part, err = p.home.leases().Facts(ctx, id)
		}
		if its := p.keeperOf(part); its != nil {
			keeper, imported = its, append(imported, id)
		}
	}
	switch {
	case err != nil:
		w.claim.fail(w.call, p.home.notInDoubt(err))
	case keeper == nil:
		w.claim.fail(w.call, outcome{code: shardapi.LeaseNotFound})
	default:
		if g := w.claim.guard; g != nil {
			g.body = nil // which lacks the loans
		}
		w.claim.submitWithLoans(w.call, op, keeper, imported)
	}
}
