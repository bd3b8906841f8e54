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
		grant := leaseparts.AnyGrant
		if p.restricts(identity, access.Delete) {
			lease, err := p.checkLease(ctx, c.ticket, identity, access.Delete, id)
			if err != nil {
				return response{}, notInDoubt(err)
			}
			grant = lease.Grant
		}
		return p.home.respond(p.home.leases().Revoke(ctx, c.ticket, id, grant))
	})
}
