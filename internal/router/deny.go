package router

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/rpc"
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
