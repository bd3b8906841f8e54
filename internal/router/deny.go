package router

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/admission"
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
	r, err := p.home.answerLatest(ctx, t, shardapi.OpLeaseTimeToLive, encodeInts(id, etcdwire.Flag(true)))
	if err == nil && p.reachesOthers {
		var keys []byte
		keys, err = p.keysOfCopies(ctx, id)
		r.parts = append(r.parts, keys)
	}
	if err != nil || !p.restricts(identity, verb) {
		return r, err
	}
	var lease pb.LeaseTimeToLiveResponse
	err = proto.Unmarshal(slices.Concat(r.parts...), &lease)
	if slices.ContainsFunc(lease.Keys, func(key []byte) bool { return !p.rules.Permits(identity, verb, key, nil) }) {
		err = outcome{code: shardapi.Denied}
	}
	return r, err
}
