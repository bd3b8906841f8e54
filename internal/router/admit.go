package router

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/traffic"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// A claim is an admitted request. It must be counted exactly once.
type claim struct {
	shard  *shard
	verb   access.Verb
	key    []byte // the one that it was classified by; part of the request, so valid until that is answered
	ticket admission.Ticket
	peer   *rpc.Peer
	trace  *rpc.Trace // nil unless the router traces
	start  time.Time
	// A read notes when it leaves for the shard, and a write how long it was there.
	left    time.Time
	atShard time.Duration
	detour  detour
	guard   *guard // nil unless a write needs one
	// renews marks a renewal, or what would be one if its Lease were smaller. keepsAlive says that its key
	// may be a node's. It is then never rationed, so that no node is declared dead for its Lease's size.
	renews, keepsAlive bool
	reading            etcdwire.Reading // of a write, until a linearizable read has been made for it
	// prompt marks a read that waits for no writer or Revoke, and so must not queue behind those that do.
	prompt bool
}

// A caller is the call or stream on which a request came.
type caller interface {
	Peer() *rpc.Peer
	Trace() *rpc.Trace
}

// admit classifies a routed request of the given size. Every request that
// reaches a shard comes through here. spans is empty for a call with no key.
func (p *port) admit(from caller, s *shard, verb access.Verb, spans []etcdwire.Span, size int) (claim, error) {
	peer := from.Peer()
	ticket, key, allowed := p.classify(peer, verb, spans, size)
	c := claim{shard: s, verb: verb, key: key, ticket: ticket, peer: peer, trace: from.Trace(), start: time.Now()}
	if !allowed {
		c.record(traffic.Denied)
		return claim{}, rpctypes.ErrGRPCPermissionDenied
	}
	return c, nil
}

// classify applies the rules to a request, and returns the key that they went by.
func (p *port) classify(peer *rpc.Peer, verb access.Verb, spans []etcdwire.Span, size int) (ticket admission.Ticket, key []byte, allowed bool) {
	identity := trust.Identity(peer.TLS)
	permitted := true
	for i := range spans {
		span := &spans[i]
		spanVerb := verbOf(span)
		if verb == access.Watch {
			spanVerb = verb
		}
		permitted = permitted && p.rules.Permits(identity, spanVerb, span.Key, span.End) &&
			(!span.PrevKV || p.rules.Permits(identity, readingVerb(span), span.Key, span.End))
		if key == nil && spanVerb == verb {
			key = span.Key
		}
	}
	ticket, allowed = p.rules.Classify(identity, peer.ID, verb, key, size)
	return ticket, key, allowed && permitted
}

// admitWrite sets renewals apart from all else that their tenant writes, and applies the operator's caps to the rest.
func (p *port) admitWrite(c *claim, request *etcdwire.Request, spans []etcdwire.Span, size int) error {
	swaps := request.Swaps()
	if swaps {
		c.ticket.Step = admission.Swap
	}
	var interval time.Duration
	if c.ticket.Level == admission.Critical && size < shardapi.CostlyWork && swaps {
		c.renews, interval = c.shard.renewals.Ask(c.start, c.key)
		c.keepsAlive = interval > 0 || c.renews && c.shard.renewals.Learning(c.start)
	}
	renewal := c.renews && admission.IsRenewal(c.ticket, request, size)
	if renewal {
		c.ticket = c.ticket.ForRenewal(interval)
	} else if c.ticket.Level <= admission.Critical && size >= shardapi.CostlyWork {
		c.ticket = c.ticket.Costly(0)
	}
	for i := range spans {
		if !spans[i].Put {
			continue
		}
		if retryAfter, ok := p.caps.Allow(c.shard.Name, renewal || c.ticket.Level == admission.System, spans[i].Key); !ok {
			c.record(traffic.Capped)
			return outcome{shardapi.Refused, retryAfter}
		}
	}
	return nil
}

// count records how an admitted request ended.
func (c *claim) count(code shardapi.Code) {
	switch code {
	case shardapi.OK:
		c.record(traffic.OK)
	case shardapi.Refused, shardapi.LeaseSealed:
		c.record(traffic.Refused)
	case shardapi.NoSpace, shardapi.AlarmedNoSpace, shardapi.AlarmedCorrupt:
		c.record(traffic.NoSpace)
	case shardapi.NoLeader:
		c.record(traffic.Unavailable)
	case shardapi.Denied:
		c.record(traffic.Denied)
	case shardapi.Unknown:
		c.record(traffic.Unknown)
	default:
		c.record(traffic.Invalid)
	}
}

func (c *claim) record(o traffic.Outcome) {
	r := traffic.Request{Verb: c.verb, Ticket: c.ticket, Key: c.key, Outcome: o, Client: (*clientOf)(c.peer), Took: time.Since(c.start), AtShard: c.atShard}
	if !c.left.IsZero() {
		r.AtShard = r.Took - c.left.Sub(c.start)
	}
	c.shard.meter.Record(r)
	if c.trace != nil {
		c.shard.router.tracer.Record(c.trace, c.shard.Name, c.start, r)
	}
}

func verbOf(span *etcdwire.Span) access.Verb {
	switch {
	case span.Put:
		return access.Put
	case span.Delete:
		return access.Delete
	default:
		return readingVerb(span)
	}
}

func readingVerb(span *etcdwire.Span) access.Verb {
	if len(span.End) > 0 {
		return access.List
	}
	return access.Get
}

// heaviestVerb names a request by the most that any of its spans does.
func heaviestVerb(spans []etcdwire.Span) access.Verb {
	heaviest := access.Get
	for i := range spans {
		verb := verbOf(&spans[i])
		if verb == access.Put {
			return verb
		}
		heaviest = max(heaviest, verb)
	}
	return heaviest
}
