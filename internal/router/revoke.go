package router

import (
	"context"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/rpc"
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
		leases := p.home.leases()
		if !p.restricts(identity, access.Delete) {
			return p.home.respond(leases.Revoke(ctx, c.ticket, id, leaseparts.AnyGrant))
		}
		lease, err := p.checkLease(ctx, c.ticket, identity, access.Delete, id) // so that a client which is denied holds up no put
		if err != nil {
			return response{}, notInDoubt(err)
		}
		reply, err := leases.RevokeChecked(ctx, c.ticket, id, lease.Grant, func() error {
			_, err := p.checkLease(ctx, c.ticket, identity, access.Delete, id)
			return err
		})
		if err != nil {
			return response{}, notInDoubt(err)
		}
		return p.home.respond(reply)
	})
}
