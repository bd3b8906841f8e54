package router

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"keyspace/internal/etcdwire"
	"keyspace/internal/topology"
)

// kubeHealthKey is what kube-apiserver reads from each backend for its own probes.
const kubeHealthKey = "/registry/health"

// route returns the one shard that serves all the spans of a request at this
// port. what names the request in an error.
func (p *port) route(what string, spans []etcdwire.Span) (*shard, error) {
	if !p.reachesOthers || len(spans) == 0 {
		return p.home, p.checkOwn(p.home, spans)
	}
	owner := p.cluster.Owner(spans[0].Key)
	if p.serves(owner) && !slices.ContainsFunc(spans, func(s etcdwire.Span) bool { return !p.ownsAll(owner, &s) }) {
		return p.shards[owner], nil
	}
	// Keys that were split off are still this port's, so no answer may leave them out.
	s := p.home
	if served := p.servedOwners(spans); len(served) > 1 {
		return nil, crossShardError(what, served)
	} else if len(served) == 1 {
		s = p.shards[served[0]]
	}
	return s, p.checkOwn(s, spans)
}

func (p *port) serves(s *topology.Shard) bool {
	return p.unified || topology.Port{Shard: p.home.Shard}.Serves(s)
}

func (p *port) keepServed(shards []*topology.Shard) []*topology.Shard {
	return slices.DeleteFunc(slices.Clone(shards), func(s *topology.Shard) bool { return !p.serves(s) })
}

func (p *port) servedOwners(spans []etcdwire.Span) []*topology.Shard {
	return p.keepServed(p.owners(spans))
}

// servedPieces cuts a range up by owner, and leaves out the shards that this port does not serve.
func (p *port) servedPieces(key, end []byte) (pieces []topology.Piece) {
	for _, piece := range p.cluster.Split(key, end) {
		if piece.Shards = p.keepServed(piece.Shards); len(piece.Shards) > 0 {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

func (p *port) ownsAll(owner *topology.Shard, span *etcdwire.Span) bool {
	if len(span.End) == 0 {
		return p.cluster.Owner(span.Key) == owner
	}
	owners := p.owners([]etcdwire.Span{*span})
	return len(owners) == 1 && owners[0] == owner
}

// checkOwn refuses a key, or a whole range, that s cannot hold.
// A wider range passes, and the shard finds only its own keys in it.
func (p *port) checkOwn(s *shard, spans []etcdwire.Span) error {
	for i := range spans {
		span := &spans[i]
		switch {
		case len(span.End) > 0:
			if owners := p.owners(spans[i : i+1]); !slices.Contains(owners, s.Shard) {
				return p.wrongPortError(span.Key, owners)
			}
		case s == p.home && topology.EveryShardKey(span.Key):
			if span.Put && p.answersItself(span.Key) {
				return status.Errorf(codes.InvalidArgument, "keyspace: %s is reserved on this port", kubeHealthKey)
			}
		case p.cluster.Owner(span.Key) != s.Shard:
			return p.wrongPortError(span.Key, p.owners(spans[i:i+1]))
		}
	}
	return nil
}

// answersItself reports whether the router says that key is absent without asking the shard.
// An outage of a bulk shard must not fail the probes of every kube-apiserver.
func (p *port) answersItself(key []byte) bool {
	return !p.unified && p.home.Class == topology.Bulk && string(key) == kubeHealthKey
}

// owners returns each shard that owns any of the spans' keys, once.
func (p *port) owners(spans []etcdwire.Span) (owners []*topology.Shard) {
	for _, span := range spans {
		for _, piece := range p.cluster.Split(span.Key, span.End) {
			for _, s := range piece.Shards {
				if !slices.Contains(owners, s) {
					owners = append(owners, s)
				}
			}
		}
	}
	return owners
}

func (p *port) wrongPortError(key []byte, owners []*topology.Shard) error {
	endpoints := p.cluster.Endpoints(nil)
	if own := p.cluster.Endpoints(owners[0]); len(owners) == 1 && len(own) > 0 {
		endpoints = own
	}
	return status.Errorf(codes.InvalidArgument, "keyspace: this port serves shard %s, and %.200q belongs to %s: use %s",
		p.home.Name, key, nameShards(owners), endpoints[0])
}

func crossShardError(what string, owners []*topology.Shard) error {
	return status.Errorf(codes.InvalidArgument, "keyspace: a %s must stay within one shard, and this one spans %s",
		what, nameShards(owners))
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
