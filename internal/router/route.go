package router

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// route returns the one shard that owns all the keys of a request. It refuses
// any other request, so that no answer leaves keys out. what names the request in an error.
func (p *port) route(what string, spans []etcdwire.Span) (*shard, error) {
	owner := p.home.Shard
	for i := range spans {
		span := &spans[i]
		next := p.soleOwner(span)
		if next == nil || !p.serves(next) || i > 0 && next != owner {
			return nil, p.routeError(what, spans)
		}
		if owner = next; span.Put && p.answersItself(span.Key) {
			return nil, status.Errorf(codes.InvalidArgument, "keyspace: %s is reserved on this port", span.Key)
		}
	}
	if owner == p.home.Shard {
		return p.home, nil
	}
	return p.shards[owner], nil
}

func (p *port) serves(s *topology.Shard) bool {
	return p.unified || topology.Port{Shard: p.home.Shard}.Serves(s)
}

func (p *port) servesAll(shards []*topology.Shard) bool {
	return !slices.ContainsFunc(shards, func(s *topology.Shard) bool { return !p.serves(s) })
}

// soleOwner returns nil if the span has keys of several shards. It does not allocate for a single key.
func (p *port) soleOwner(span *etcdwire.Span) *topology.Shard {
	if len(span.End) > 0 {
		if owners := ownersOf(p.cluster.Split(span.Key, span.End)); len(owners) == 1 {
			return owners[0]
		}
		return nil
	}
	owner := p.cluster.Owner(span.Key)
	if !p.serves(owner) && p.cluster.EveryShardKey(span.Key) {
		return p.home.Shard
	}
	return owner
}

// answersItself reports whether the router says that key is absent even if the shard does not answer.
// An outage of a bulk shard must not fail the probes of every kube-apiserver.
func (p *port) answersItself(key []byte) bool {
	return !p.unified && p.home.Class.Policy().Floods && p.cluster.IsAPIServerHealthKey(key)
}

// ownersOf returns the pieces' shards, each once.
func ownersOf(pieces []topology.Piece) (owners []*topology.Shard) {
	for _, piece := range pieces {
		if !slices.Contains(owners, piece.Shard) {
			owners = append(owners, piece.Shard)
		}
	}
	return owners
}

// routeError names the shards whose keys keep a request from being served here.
func (p *port) routeError(what string, spans []etcdwire.Span) error {
	var all []*topology.Shard
	for i := range spans {
		span := &spans[i]
		owners := []*topology.Shard{p.soleOwner(span)}
		if owners[0] == nil {
			owners = ownersOf(p.cluster.Split(span.Key, span.End))
		}
		if !p.servesAll(owners) && len(spans) == 1 && isProxyProbe(span) {
			return cmp.Or(p.linearizableRead(context.Background()), rpctypes.ErrGRPCPermissionDenied)
		}
		if !p.servesAll(owners) {
			return p.wrongPortError(span.Key, owners)
		}
		for _, owner := range owners {
			if !slices.Contains(all, owner) {
				all = append(all, owner)
			}
		}
	}
	return status.Errorf(codes.InvalidArgument, "keyspace: a %s must stay within one shard, and this one spans %s", what, nameShards(all))
}

// isProxyProbe knows the read by which etcd's grpc-proxy checks its backend. The key is
// another shard's, so it must be refused, and the proxy takes only "permission denied" for health.
func isProxyProbe(span *etcdwire.Span) bool {
	return string(span.Key) == "a" && len(span.End) == 0 && !span.Put && !span.Delete
}

func (p *port) wrongPortError(key []byte, owners []*topology.Shard) error {
	endpoints := p.cluster.Endpoints(nil)
	if len(owners) > 1 {
		return status.Errorf(codes.InvalidArgument,
			"keyspace: this port serves shard %s, and the range from %.200q spans %s: narrow it to one shard, or list it at %s",
			p.home.Name, key, nameShards(owners), endpoints[0])
	}
	if own := p.cluster.Endpoints(owners[0]); len(own) > 0 {
		endpoints = own
	}
	return status.Errorf(codes.InvalidArgument, "keyspace: this port serves shard %s, and %.200q belongs to %s: use %s",
		p.home.Name, key, nameShards(owners), endpoints[0])
}

func nameShards(shards []*topology.Shard) string {
	const most = 12
	if len(shards) == 1 {
		return "shard " + shards[0].Name
	}
	var names []string
	for _, s := range shards[:min(len(shards), most)] {
		names = append(names, s.Name)
	}
	if len(shards) > most {
		names = append(names, fmt.Sprintf("and %d more", len(shards)-most))
	}
	return "shards " + strings.Join(names, ", ")
}

// wouldServe is serves for a shard that the router's own file may lack, since a split of one that it does not serve restarts no router.
// A shard that the latest file lacks too may be any.
func (p *port) wouldServe(name string) bool {
	latest := p.cluster.Latest()
	s := latest.Shard(name)
	return s == nil || p.unified || topology.Port{Shard: latest.Shard(p.home.Name)}.Serves(s)
}
