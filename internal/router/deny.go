package router

import (
	"cmp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// admit checks the keys that a request names. These are the other ways to a denied key.

var errRulesChanged = status.Error(codes.Unavailable, "keyspace: the rules that deny watches have changed")

// restricts reports whether any key is denied to a client.
func (r *router) restricts(identity string, verb access.Verb) bool {
	return !r.rules.Permits(identity, verb, []byte{0}, []byte{0})
}

// restrictsIn reports whether any key of a shard is denied to a client.
func (r *router) restrictsIn(name, identity string, verb access.Verb) bool {
	latest := r.cluster.Latest()
	s := latest.Shard(name)
	if s != nil && s.Split == topology.Copying { // it may have its keys by now
		s = s.From
	}
	return s == nil || slices.ContainsFunc(latest.Split([]byte{0}, []byte{0}), func(piece topology.Piece) bool {
		if len(piece.End) == 0 {
			piece.End = []byte{0}
		}
		return piece.Shard == s && !r.rules.Permits(identity, verb, piece.Start, piece.End)
	})
}

// endRestrictedWatches has the clients that new rules may concern resume their watches, which checks each again.
func (r *router) endRestrictedWatches() {
	for key := range r.watchStreams.Range {
		if stream := key.(*rpc.Stream); r.restricts(trust.Identity(stream.Peer().TLS), access.Watch) {
			stream.Abort(errRulesChanged)
		}
	}
}

// deniesAny reports whether a client is denied a verb on one of some keys.
func (r *router) deniesAny(identity string, verb access.Verb, keys [][]byte) bool {
	return r.restricts(identity, verb) && slices.ContainsFunc(keys, func(key []byte) bool { return !r.rules.Permits(identity, verb, key, nil) })
}

// guardLeases keeps a client from deleting a key by moving it to a lease that then ends. Where it is denied deletes,
// it may put a key on a lease only if the key is new, or on that lease already.
func (p *port) guardLeases(c *claim, spans []etcdwire.Span) {
	earlier := 0
	for i := range spans {
		if put := &spans[i]; put.Lease != 0 && !p.rules.Permits(trust.Identity(c.peer.TLS), access.Delete, put.Key, nil) {
			c.guard = cmp.Or(c.guard, &guard{})
			c.guard.puts = append(c.guard.puts, *put)
			c.guard.marks = append(append(c.guard.marks, make([]byte, earlier-len(c.guard.marks))...), 1)
		}
		if spans[i].Put {
			earlier++
		}
	}
	if c.guard != nil && c.reading == etcdwire.ReadsIfFails { // which is not read off a guard's response
		c.reading = etcdwire.MayRead
	}
}

// A guard has a write's shard make that check, in the write's own step.
type guard struct {
	puts   []etcdwire.Span
	marks  []byte // see etcdwire.WithGuards
	nested bool   // the shard knows no marks, so it gets an etcdwire.Guard
	op     shardapi.Op
	body   []byte
}

// around returns a write with its guard. For one that is sent again, it goes by the first attempt's.
func (g *guard) around(op shardapi.Op, body []byte) (shardapi.Op, []byte) {
	if g.body == nil {
		g.op, g.body = op, body
	}
	if g.nested {
		return shardapi.OpTxn, etcdwire.Guard(g.op, g.body, g.puts)
	}
	return g.op, etcdwire.WithGuards(g.body, g.marks)
}

// within returns the outcome of the write itself.
func (g *guard) within(reply shardapi.Reply) shardapi.Reply {
	ran := reply.Code != shardapi.KeyGuarded
	if g.nested && reply.Code == shardapi.OK {
		reply.Body, ran = etcdwire.Unguard(reply.Body, len(g.puts))
	}
	if !ran {
		return shardapi.Reply{Code: shardapi.Denied}
	}
	return reply
}
