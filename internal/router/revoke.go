package router

import (
	"context"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

func (p *port) leaseRevoke(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Lease)
	if !ok {
		return
	}
	id, identity := fields[0], trust.Identity(call.Peer().TLS)
	c.serve(call, func(ctx context.Context) (response, error) {
		ctx, cancel := context.WithDeadline(ctx, c.limit())
		defer cancel()
		reply, err := p.revoke(ctx, c.ticket, identity, id)
		if err == nil && reply.Code == shardapi.LeaseNotFound && !p.unified {
			reply, err = p.revokeImported(ctx, c.ticket, identity, id, reply)
		}
		if err != nil {
			return response{}, p.home.notInDoubt(err)
		}
		return p.home.respond(reply)
	})
}

// revoke has revoked nothing if it returns an error.
func (p *port) revoke(ctx context.Context, t admission.Ticket, identity string, id int64) (shardapi.Reply, error) {
	if !p.restricts(identity, access.Delete) {
		return p.home.leases().Revoke(ctx, t, id, leaseparts.AnyGrant)
	}
	lease, err := p.checkLease(ctx, t, identity, access.Delete, id) // so that a client which is denied holds up no put
	if err != nil {
		return shardapi.Reply{}, err
	}
	return p.home.leases().RevokeChecked(ctx, t, id, lease.Grant, func() error {
		_, err := p.checkLease(ctx, t, identity, access.Delete, id)
		return err
	})
}
