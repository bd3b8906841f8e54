package router

import (
	"context"
	"crypto/tls"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/locks"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/netpace"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// messageSlackBytes is how far a message may pass the limit on writes and still be read, as in etcd.
const messageSlackBytes = 512 << 10

// A port is one etcd endpoint.
type port struct {
	*router
	home    *shard // the port's shard; on the unified port, the default one, which takes the calls with no key
	unified bool
	// reachesOthers says that calls may go to other shards than home, which then hold parts of its TTL leases.
	reachesOthers bool
}

func (r *router) newPort(of *topology.Shard) *port {
	if of == nil {
		return &port{router: r, home: r.shards[r.cluster.Default()], unified: true, reachesOthers: true}
	}
	served := func(s *topology.Shard) bool { return s != of && topology.Port{Shard: of}.Serves(s) }
	return &port{router: r, home: r.shards[of], reachesOthers: slices.ContainsFunc(r.cluster.Shards, served)}
}

// newServer returns a server whose Watch and LeaseKeepAlive streams end with ctx.
func (p *port) newServer(ctx context.Context, config *tls.Config, files *semaphore.Weighted, door func(*rpc.Peer) *rpc.Door) (*rpc.Server, error) {
	priority := netpace.Spare
	if p.self.Class.Policy().Protected {
		priority = netpace.Urgent
	}
	server := rpc.NewServer(rpc.ServerOptions{
		Priority: priority, TLS: config, Hold: p.trust.Hold, Door: door, Screen: p.newScreen, Files: files, HTTP: p.httpHandler(), Log: p.log,
		MaxRequestBytes: p.cluster.MaxRequestBytes + messageSlackBytes, Traces: p.tracer != nil, PollEvery: p.self.Class.Policy().PollEvery,
	})
	unary := map[string]func(*rpc.Call){
		pb.KV_Range_FullMethodName:               func(c *rpc.Call) { p.keyValue(c, shardapi.OpRange, time.Time{}) },
		pb.KV_Put_FullMethodName:                 func(c *rpc.Call) { p.keyValue(c, shardapi.OpPut, time.Time{}) },
		pb.KV_DeleteRange_FullMethodName:         func(c *rpc.Call) { p.keyValue(c, shardapi.OpDeleteRange, time.Time{}) },
		pb.KV_Txn_FullMethodName:                 func(c *rpc.Call) { p.keyValue(c, shardapi.OpTxn, time.Time{}) },
		pb.KV_Compact_FullMethodName:             p.compact,
		pb.Lease_LeaseGrant_FullMethodName:       p.leaseGrant,
		pb.Lease_LeaseRevoke_FullMethodName:      p.leaseRevoke,
		pb.Lease_LeaseTimeToLive_FullMethodName:  p.leaseTimeToLive,
		pb.Lease_LeaseLeases_FullMethodName:      p.leaseLeases,
		pb.Cluster_MemberList_FullMethodName:     p.memberList,
		pb.Maintenance_Status_FullMethodName:     p.status,
		pb.Maintenance_Alarm_FullMethodName:      p.alarm,
		pb.Maintenance_HashKV_FullMethodName:     p.hashKV,
		pb.Maintenance_Hash_FullMethodName:       p.hashKV, // its request and response are HashKV's with fewer fields
		pb.Maintenance_MoveLeader_FullMethodName: p.moveLeader,
		pb.Maintenance_Downgrade_FullMethodName:  p.downgrade,
		pb.Maintenance_Defragment_FullMethodName: p.replyEmpty, // space returns by itself
	}
	streams := map[string]func(*rpc.Stream) error{
		pb.KV_RangeStream_FullMethodName:       p.rangeStream,
		pb.Watch_Watch_FullMethodName:          func(s *rpc.Stream) error { return p.watch(ctx, s) },
		pb.Lease_LeaseKeepAlive_FullMethodName: until(ctx, p.leaseKeepAlive),
	}
	for _, method := range etcdMethods() {
		switch {
		case unary[method] != nil:
			server.Unary(method, unary[method])
		case streams[method] != nil:
			server.Stream(method, streams[method])
		default:
			server.Stream(method, func(*rpc.Stream) error { return leftOut(method) })
		}
	}
	serveHealth(ctx, server)
	return server, locks.Serve(ctx, locks.Port{Server: server, CheckLease: p.checkLeaseOfLock, ShardOf: func(key, end []byte) (string, error) {
		s, err := p.route("lock or election", []etcdwire.Span{{Key: key, End: end}})
		if err != nil {
			return "", err
		}
		return s.Name, nil
	}})
}

func until(ctx context.Context, serve func(*rpc.Stream) error) func(*rpc.Stream) error {
	return func(stream *rpc.Stream) error {
		defer context.AfterFunc(ctx, func() { stream.Abort(rpctypes.ErrGRPCStopped) })()
		return serve(stream)
	}
}

func etcdMethods() (methods []string) {
	for _, service := range []grpc.ServiceDesc{
		pb.KV_ServiceDesc, pb.Watch_ServiceDesc, pb.Lease_ServiceDesc,
		pb.Cluster_ServiceDesc, pb.Maintenance_ServiceDesc, pb.Auth_ServiceDesc,
	} {
		for _, m := range service.Methods {
			methods = append(methods, "/"+service.ServiceName+"/"+m.MethodName)
		}
		for _, s := range service.Streams {
			methods = append(methods, "/"+service.ServiceName+"/"+s.StreamName)
		}
	}
	return methods
}
