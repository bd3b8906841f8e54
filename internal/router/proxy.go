package router

import (
	"bytes"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/rpc"
)

// Once a Compact has succeeded, etcd's grpc-proxy itself calls every lower revision compacted, also the current one of another shard.
// So a port with several shards refuses a proxy's Compact. It knows the proxy by the watch that it keeps on proxyKey. That watch's stream is ended,
// so that the proxy sends it again, ten times a second, and it reaches each of the proxy's routers. No client of the proxy depends on it.
const proxyKey = "__lostleader"

var (
	errProxyWatch   = status.Error(codes.FailedPrecondition, "keyspace: the shards of this port have no common leader to watch")
	errProxyCompact = status.Error(codes.FailedPrecondition, "keyspace: after this Compact, grpc-proxy would call current revisions of other shards compacted: "+
		"send it to a router, or let the shards compact by themselves")
)

// isProxysOwnWatch allows for the proxy's --namespace, which comes before the key.
func isProxysOwnWatch(stream *rpc.Stream, key, end []byte) bool {
	return stream.MayBeOfProxy() && stream.RequiresLeader() && len(end) == 0 && bytes.HasSuffix(key, []byte(proxyKey))
}

func (p *port) hasSeveralShards() bool { return p.reachesOthers && len(p.shards) > 1 }
