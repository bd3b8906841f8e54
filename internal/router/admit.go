package router

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/rpc"
	"keyspace/internal/shardapi"
	"keyspace/internal/traffic"
	"keyspace/internal/trust"
)

// A claim is an admitted request. It must be counted exactly once.
type claim struct {
	shard  *shard
	verb   admission.Verb
	key    []byte // the one that it was classified by; part of the request, so valid until that is answered
	ticket admission.Ticket
	start  time.Time
	detour detour
	// keepsAlive marks a renewal, or what would be one if its Lease were not so large. No node may die of a ration.
	keepsAlive bool
}

// admit classifies a routed request of the given size. Every request that
// reaches a shard comes through here. spans is empty for a call with no key.
func (p *port) admit(peer *rpc.Peer, s *shard, verb admission.Verb, spans []etcdwire.Span, size int) (claim, error) {
	identity := trust.Identity(peer.TLS)
	var key []byte
	permitted := true
	for i := range spans {
		span := &spans[i]
		spanVerb := verbOf(span)
		if verb == admission.Watch {
			spanVerb = verb
		}
		permitted = permitted && p.rules.Permits(identity, spanVerb, span.Key, span.End)
		if key == nil && spanVerb == verb {
			key = span.Key
		}
	}
	ticket, allowed := p.rules.Classify(identity, peer.ID, verb, key, size)
	c := claim{shard: s, verb: verb, key: key, ticket: ticket, start: time.Now()}
	if !allowed || !permitted {
		c.record(traffic.Denied)
		return claim{}, rpctypes.ErrGRPCPermissionDenied
	}
	return c, nil
}

// admitWrite sets renewals apart from all else that their tenant writes, and applies the operator's caps to the rest.
func (p *port) admitWrite(c *claim, request *etcdwire.Request, spans []etcdwire.Span, size int) error {
	c.keepsAlive = c.ticket.Level == admission.Critical && size < shardapi.CostlyWork && request.Swaps() && c.shard.renewals.Due(c.start, c.key)
	renewal := c.keepsAlive && admission.IsRenewal(c.ticket, request, size)
	if renewal {
		c.ticket = c.ticket.ForRenewal()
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
	case shardapi.Refused:
		c.record(traffic.Refused)
	case shardapi.NoSpace:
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
	r := traffic.Request{Verb: c.verb, Ticket: c.ticket, Key: c.key, Outcome: o}
	if o == traffic.OK {
		r.Took = time.Since(c.start)
	}
	c.shard.meter.Record(r)
}

func verbOf(span *etcdwire.Span) admission.Verb {
	switch {
	case span.Put:
		return admission.Put
	case span.Delete:
		return admission.Delete
	case len(span.End) > 0:
		return admission.List
	default:
		return admission.Get
	}
}

// heaviestVerb names a request by the most that any of its spans does.
func heaviestVerb(spans []etcdwire.Span) admission.Verb {
	heaviest := admission.Get
	for i := range spans {
		verb := verbOf(&spans[i])
		if verb == admission.Put {
			return verb
		}
		heaviest = max(heaviest, verb)
	}
	return heaviest
}
