package router

import (
	"context"
	"errors"
	"io"
	"math"
	"math/rand/v2"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/rpc"
	"keyspace/internal/shardapi"
	"keyspace/internal/trust"
)

// maxRenewals is how many keep-alives of one stream may be on their way through the log.
const maxRenewals = 256

func (p *port) leaseGrant(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, admission.Lease)
	if !ok {
		return
	}
	ttl, id := fields[0], fields[1]
	if id == 0 {
		id = 1 + rand.Int64N(math.MaxInt64) // random, so that routers and shards need not agree on anything
	}
	submit(call, c, shardapi.OpLeaseGrant, encodeInts(ttl, id), nil)
}

func (p *port) leaseRevoke(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, admission.Lease)
	if !ok {
		return
	}
	id, identity := fields[0], trust.Identity(call.Peer().TLS)
	restricted := p.restricts(identity, admission.Delete)
	if !p.reachesOthers && !restricted {
		submit(call, c, shardapi.OpLeaseRevoke, encodeInts(id), nil)
		return
	}
	c.serve(call, func(ctx context.Context) (response, error) {
		if restricted {
			if _, err := p.leaseWithKeys(ctx, identity, admission.Delete, id); err != nil {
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
	c, fields, ok := p.admitKeyless(call, admission.Lease)
	if !ok {
		return
	}
	id, withKeys := fields[0], fields[1] != 0
	c.serveWhole(call, false, func(ctx context.Context, _ *room) (response, error) {
		if withKeys {
			return p.leaseWithKeys(ctx, trust.Identity(call.Peer().TLS), admission.Get, id)
		}
		return p.home.respond(p.home.readLatest(ctx, shardapi.OpLeaseTimeToLive, call.Body()))
	})
}

func (p *port) leaseLeases(call *rpc.Call) {
	if c, _, ok := p.admitKeyless(call, admission.Lease); ok {
		c.serveWhole(call, false, func(ctx context.Context, _ *room) (response, error) {
			return p.home.respond(p.home.readLatest(ctx, shardapi.OpLeaseLeases, nil))
		})
	}
}

// A renewal is one keep-alive. Its other fields are set before done is closed.
type renewal struct {
	done chan struct{}
	response
	err error
}

// leaseKeepAlive answers in order, but does not wait for one renewal before it
// starts the next: a client renews all its leases on one stream.
func (p *port) leaseKeepAlive(stream *rpc.Stream) error {
	ctx, cancel := context.WithCancel(stream.Context())
	defer cancel()
	peer, renewals := stream.Peer(), make(chan *renewal, maxRenewals)
	var ended error
	go func() {
		defer close(renewals)
		for {
			var body []byte
			if body, ended = stream.Recv(); ended != nil {
				return
			}
			r := &renewal{done: make(chan struct{})}
			select {
			case renewals <- r:
			case <-ctx.Done():
				return
			}
			go func() {
				defer close(r.done)
				r.response, r.err = p.renew(ctx, peer, body)
			}()
		}
	}()
	for r := range renewals {
		if <-r.done; r.err != nil {
			return r.err
		}
		if err := stream.Send(r.parts...); err != nil {
			return err
		}
	}
	if errors.Is(ended, io.EOF) {
		return nil
	}
	return ended
}

func (p *port) renew(ctx context.Context, peer *rpc.Peer, body []byte) (response, error) {
	id, ok := etcdwire.Int(body, 1)
	if !ok {
		return response{}, etcdwire.ErrMalformed
	}
	c, err := p.admit(peer, p.home, admission.Lease, nil, len(body))
	if err != nil {
		return response{}, err
	}
	reply := p.home.client.Do(ctx, shardapi.OpLeaseKeepAlive, encodeInts(id), c.ticket)
	c.count(reply.Code)
	return p.home.respond(reply)
}
