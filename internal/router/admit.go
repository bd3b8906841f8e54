package router

import (
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/rpc"
	"keyspace/internal/shardapi"
	"keyspace/internal/trust"
)

// A claim is an admitted request. It must be counted exactly once.
type claim struct {
	shard  *shard
	verb   admission.Verb
	key    []byte // the one that it was classified by; part of the request, so valid until that is answered
	size   int
	ticket admission.Ticket
	start  time.Time
}

// admit classifies a routed request of the given size. Every request that
// reaches a shard comes through here. spans is empty for a call with no key.
func (p *port) admit(peer *rpc.Peer, s *shard, verb admission.Verb, spans []etcdwire.Span, size int) (claim, error) {
	identity := trust.Identity(peer.TLS)
	var key []byte
	for i := range spans {
		span := &spans[i]
		spanVerb := verbOf(span)
		if verb == admission.Watch {
			spanVerb = verb
		}
		if !p.rules.Permits(identity, spanVerb, span.Key, span.End) {
			return claim{}, rpctypes.ErrGRPCPermissionDenied
		}
		if key == nil && spanVerb == verb {
			key = span.Key
		}
	}
	ticket, allowed := p.rules.Classify(identity, peer.ID, verb, key, size)
	if !allowed {
		return claim{}, rpctypes.ErrGRPCPermissionDenied
	}
	return claim{shard: s, verb: verb, key: key, size: size, ticket: ticket, start: time.Now()}, nil
}

// count records how an admitted request ended.
func (c *claim) count(shardapi.Code) {}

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
