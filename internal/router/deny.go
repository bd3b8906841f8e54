package router

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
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
func (r *router) restrictsIn(s *topology.Shard, identity string, verb access.Verb) bool {
	return slices.ContainsFunc(r.cluster.Split([]byte{0}, []byte{0}), func(piece topology.Piece) bool {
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

// leaseWithKeys answers a LeaseTimeToLive that asks for keys, unless verb is denied on one of them.
func (p *port) leaseWithKeys(ctx context.Context, t admission.Ticket, identity string, verb access.Verb, id int64) (response, error) {
	read := p.readLease
	if verb == access.Get {
		read = p.readWholeLease
	}
	lease, err := read(ctx, t, id)
	if err != nil {
		return response{}, err
	}
	if p.restricts(identity, verb) && slices.ContainsFunc(lease.Keys, func(key []byte) bool { return !p.rules.Permits(identity, verb, key, nil) }) {
		return response{}, outcome{code: shardapi.Denied}
	}
	body, err := proto.Marshal(lease.LeaseTimeToLiveResponse)
	return response{parts: [][]byte{body}}, err
}
