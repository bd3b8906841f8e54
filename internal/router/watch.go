package router

import (
	"context"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/fanout"
	"keyspace/internal/rpc"
	"keyspace/internal/shardapi"
)

// watch serves a stream until ctx ends, but returns as soon as it is idle.
func (p *port) watch(ctx context.Context, stream *rpc.Stream) error {
	p.watchStreams.Store(stream, nil)
	keep := context.AfterFunc(ctx, func() { stream.Abort(rpctypes.ErrGRPCStopped) })
	fanout.Serve(stream, p.watchResolver(stream), func() {
		keep()
		p.watchStreams.Delete(stream)
		stream.End(rpctypes.ErrGRPCWatchCanceled)
	})
	return nil
}

func (p *port) watchResolver(stream *rpc.Stream) fanout.Resolver {
	peer, doomed := stream.Peer(), false
	return func(key, end []byte) (*fanout.Hub, shardapi.KeyRange, error) {
		if handover := p.cluster.PendingHandover(); handover != nil && !doomed && len(p.cluster.Moving(key, end)) > 0 {
			doomed = true
			go endAtHandover(stream, handover)
		}
		spans := []etcdwire.Span{{Key: key, End: end}}
		s, err := p.route("watch", spans)
		if err != nil {
			return nil, shardapi.KeyRange{}, err
		}
		c, err := p.admit(peer, s, admission.Watch, spans, len(key)+len(end))
		if err != nil {
			return nil, shardapi.KeyRange{}, err
		}
		c.count(shardapi.OK)
		return s.hub, etcdwire.KeyRange(key, end), nil
	}
}
