package router

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/session"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// revokeChecks is how often a lease is sealed, while others keep lifting the seal.
	revokeChecks = 3
	// nearClient is the ping up to which a revoke has time for a write too many.
	nearClient = 250 * time.Millisecond
	// forgottenPoll is how often a router looks whether a shard that it does not know has ended its copy.
	forgottenPoll = 20 * time.Millisecond
)

// lends reports whether other shards may hold copies of the leases of the port's home.
func (p *port) lends() bool {
	return p.reachesOthers || p.home.Shard == p.cluster.Default() && len(p.cluster.Latest().Shards) > 1
}

func (p *port) leaseRevoke(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Lease)
	if !ok {
		return
	}
	id, identity := fields[0], trust.Identity(call.Peer().TLS)
	restricted := p.restricts(identity, access.Delete)
	if !p.lends() && !restricted {
		submit(call, c, shardapi.OpLeaseRevoke, encodeInts(id), nil)
		return
	}
	c.serve(call, func(ctx context.Context) (response, error) {
		ctx, cancel := context.WithDeadline(ctx, c.limit())
		defer cancel()
		reply, check := shardapi.Reply{Code: shardapi.LeaseChanged}, func() error { return nil }
		if restricted {
			check = func() error { return p.checkLease(ctx, c.ticket, identity, id) }
		} else if !p.home.seemsShared(ctx, id) {
			reply = p.home.revoke(ctx, c.ticket, id, shardapi.NoCopies)
		}
		if reply.Code == shardapi.LeaseChanged {
			reply = p.revokeSealed(ctx, c.ticket, id, check)
		}
		if restricted && reply.Code == shardapi.LeaseNotFound && p.home.awaitAudits(ctx, p.home.holders()...) != nil {
			reply = shardapi.Reply{Code: shardapi.NoLeader} // a lease that was lost may still have keys
		}
		// A client's retry waits for the copies too. They are read afterwards: until the lease has ended, there can be more.
		if (reply.Code == shardapi.OK || reply.Code == shardapi.LeaseNotFound) && p.lends() && p.home.endOrphans(untied(ctx), id) != nil {
			reply = shardapi.Reply{Code: shardapi.Unknown}
		}
		return p.home.respond(reply)
	})
}

// seemsShared guesses whether a lease has copies, to spare a slow client a write that would fail. It asks only for such a client.
func (s *shard) seemsShared(ctx context.Context, id int64) bool {
	if line := presence.Of(ctx).Line; line == nil || line.Seen().RoundTrip > 0 && line.Seen().RoundTrip < nearClient {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, nearClient)
	defer cancel()
	reply := s.client.Read(ctx, shardclient.Read{Op: shardapi.OpLeaseCopies, Body: codec.AppendInt(nil, id)})
	return reply.Code == shardapi.OK && len(reply.Body) > 0
}

// revoke revokes a lease on a condition, once s has all its copies on record.
func (s *shard) revoke(ctx context.Context, t admission.Ticket, id, condition int64) shardapi.Reply {
	holders := s.holders()
	body := needingAudits(encodeInts(id, condition), holders...)
	if reply := s.client.Do(ctx, shardapi.OpLeaseRevoke, body, t); reply.Code != shardapi.Unaudited {
		return reply
	}
	if s.awaitAudits(ctx, holders...) != nil {
		return shardapi.Reply{Code: shardapi.NoLeader}
	}
	return s.client.Do(ctx, shardapi.OpLeaseRevoke, body, t)
}

// revokeSealed revokes a lease on condition that it and all its copies have been sealed since check passed.
func (p *port) revokeSealed(ctx context.Context, t admission.Ticket, id int64, check func() error) (reply shardapi.Reply) {
	sealed := map[*shard]bool{}
	try := func() error {
		if err := check(); err != nil { // so that a client which is denied all along holds up no write
			return notInDoubt(err)
		}
		seal, err := p.seal(ctx, t, id, sealed)
		if err == nil {
			err = check()
		}
		if err != nil {
			return notInDoubt(err)
		}
		reply = p.home.revoke(ctx, t, id, seal)
		return errorOf(reply)
	}
	o := outcome{code: shardapi.LeaseChanged}
	for i := 0; i < revokeChecks && o.code == shardapi.LeaseChanged; i++ {
		o = outcomeOf(try())
	}
	switch o.code {
	case shardapi.OK:
		return reply
	case shardapi.LeaseNotFound:
		clear(sealed)
	case shardapi.LeaseChanged:
		o = outcome{shardapi.Refused, crowdedRetryAfter}
	case shardapi.StripeAway:
		o.code = shardapi.NoLeader
	}
	for s := range sealed {
		go func() { _ = s.unseal(context.Background(), p.home, id, t.Flow) }() // or else a call that meets it does, or the holder's leader
	}
	return shardapi.Reply{Code: o.code, RetryAfter: o.retryAfter}
}

// checkLease fails if a client may not delete one of a lease's keys.
func (p *port) checkLease(ctx context.Context, t admission.Ticket, identity string, id int64) error {
	copies, err := p.home.copiesOf(ctx, id)
	if err != nil {
		return err
	}
	for _, c := range copies {
		if p.hides(c, identity, access.Delete) {
			return outcome{code: shardapi.Denied}
		}
	}
	_, err = p.leaseWithKeys(ctx, t, identity, access.Delete, id)
	return err
}

// hides reports whether a copy may have a key that is denied to a client, and which this port cannot list.
func (p *port) hides(c shardapi.LeaseCopy, identity string, verb access.Verb) bool {
	holder := p.cluster.Shard(c.Shard)
	return holder == nil || !p.serves(holder) && p.restrictsIn(holder, identity, verb)
}

// endOrphans returns once the copies of a lease that has ended are gone, with their keys, and forgotten.
func (s *shard) endOrphans(ctx context.Context, id int64) error {
	ctx, cancel := context.WithTimeout(ctx, session.MaxWait)
	defer cancel()
	for {
		copies, err := s.orphansOf(ctx, id)
		if len(copies) == 0 {
			return err
		}
		if err := s.endCopies(ctx, copies); outcomeOf(err).code != shardapi.WrongKey {
			return err
		}
		if !pause.For(ctx, forgottenPoll) {
			return ctx.Err()
		}
	}
}
