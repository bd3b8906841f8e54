package router

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/router/fanout"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// watchHistoryBytes returns how much of a shard's changes a router holds for watchers that are behind.
// What it holds need not cross the network again.
func watchHistoryBytes(memoryBytes int64) int64 { return min(max(memoryBytes/64, 64<<20), 512<<20) }

// keepHistory tells the leader of each of a flood's groups that a watcher is late. Any that does not hear is told again.
func (s *shard) keepHistory(ctx context.Context) {
	if !s.Class.Policy().Floods {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var telling sync.WaitGroup
	for _, group := range s.groups {
		telling.Go(func() { group.Read(ctx, shardclient.Read{Op: shardapi.OpKeepHistory}) })
	}
	telling.Wait()
}

func registerOverflow(metrics prometheus.Registerer, servers []*rpc.Server) {
	sum := func() (bytes, dropped float64) {
		for _, s := range servers {
			b, d := s.Overflow()
			bytes, dropped = bytes+float64(b), dropped+float64(d)
		}
		return bytes, dropped
	}
	promauto.With(metrics).NewGaugeFunc(
		prometheus.GaugeOpts{Name: "keyspace_watch_unread_bytes", Help: "Watch responses that are built and wait for their clients to read."},
		func() float64 { bytes, _ := sum(); return bytes })
	promauto.With(metrics).NewCounterFunc(
		prometheus.CounterOpts{Name: "keyspace_watch_streams_dropped_total", Help: "Watch streams ended because too much was unread."},
		func() float64 { _, dropped := sum(); return dropped })
}

// watchDialects tell an etcd client by the gRPC library that it is built on.
var watchDialects = map[rpc.Library]fanout.Dialect{
	rpc.GoLibrary:      fanout.GoDialect,
	rpc.NodeLibrary:    fanout.NodeDialect,
	rpc.UnknownLibrary: fanout.OtherDialect,
}

// watch serves a stream until ctx ends, but returns at once.
func (p *port) watch(ctx context.Context, stream *rpc.Stream) error {
	p.watchStreams.Store(stream, nil)
	keep := context.AfterFunc(ctx, func() { stream.Abort(rpctypes.ErrGRPCStopped) })
	client := fanout.Client{Resolve: p.watchResolver(stream), Header: p.home.appendHeader, Dialect: watchDialects[stream.Library()]}
	fanout.Serve(stream, client, func() {
		keep()
		p.watchStreams.Delete(stream)
		stream.End(rpctypes.ErrGRPCWatchCanceled)
	})
	return nil
}

func (p *port) watchResolver(stream *rpc.Stream) fanout.Resolver {
	doomed := false
	return func(key, end []byte) (*fanout.Hub, shardapi.KeyRange, error) {
		if cutover := p.cluster.PendingCutover(); cutover != nil && !doomed && len(p.cluster.Moving(key, end)) > 0 {
			doomed = true
			p.endAtCutover(stream, p.cluster.Moving(key, end)[0].Shard.From, cutover)
		}
		spans := []etcdwire.Span{{Key: key, End: end}}
		s, err := p.route("watch", spans)
		if err != nil {
			return nil, shardapi.KeyRange{}, err
		}
		c, err := p.admit(stream, s, access.Watch, spans, len(key)+len(end))
		if err != nil {
			return nil, shardapi.KeyRange{}, err
		}
		c.count(shardapi.OK)
		return s.hub, etcdwire.KeyRange(key, end), nil
	}
}
