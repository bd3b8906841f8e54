// Package router serves the etcd v3 API: a port for each of some shards, and
// perhaps the unified port, which routes by key. It stores nothing.
//
// Every request takes the same steps: parse, route (route.go), admit
// (admit.go), ask the shard, count the outcome (admit.go again) and answer.
//
// Unary handlers run on a connection's read loop and must not block. A write
// is handed to the shard's client there, as the bytes that came in, and is
// answered from that client's goroutine (write.go). Whatever has to wait gets
// a goroutine of its own (call.go).
//
// The packages in this folder are a router's parts: session, shardclient and stripes reach the shards, doorman sends clients away when they do not,
// leaseparts spreads TTL leases over them, fanout serves watches, readroom bounds the memory of reads, and traffic counts requests.
package router

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/singleflight"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/doorman"
	"example.com/keyspace.git/internal/router/readroom"
	"example.com/keyspace.git/internal/router/tracing"
	"example.com/keyspace.git/internal/wire/readstamps"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// drainTime is how long a stopping router waits for the calls in progress.
	drainTime = 3 * time.Second
	// Endless streams are ended sooner, once their clients have heard that they should go elsewhere.
	streamDrainTime = 200 * time.Millisecond
)

// Options configure a router.
type Options struct {
	Cluster *topology.Cluster
	ID      string
	Tenure  shardclient.Tenure
	RunDir  string            // for files that outlive the process
	Stamps  *readstamps.Table // shared with the machine's other routers, or nil
	Trust   *trust.Store      // nil for plaintext
	Log     *slog.Logger
	Admin   *http.ServeMux // gets /status, /readyz and /livez
	Metrics prometheus.Registerer
	Tracing tracing.Settings
	// MemoryBytes is the machine's, unless the cluster file gives that.
	MemoryBytes int64
	// Latest returns the cluster file as it is now.
	Latest func() *topology.Cluster
	// Pulse is called ten times a second while the router makes progress.
	Pulse func()
}

// router is what the ports of one process share.
type router struct {
	cluster             *topology.Cluster
	self                *topology.Router
	tenure              shardclient.Tenure
	runDir              string
	stamps              *readstamps.Table
	log                 *slog.Logger
	admin               http.Handler
	clusterID, memberID uint64
	historyBytes        int64  // for each shard's watches
	scheme              string // of the client URLs

	shards   map[*topology.Shard]*shard // only those that some port serves
	unserved unserved
	doorman  *doorman.Doorman
	tracer   *tracing.Tracer // nil unless tracing is on
	trust    *trust.Store
	rules    *access.Rules
	caps     *quota.Caps
	merges   *readroom.Pool // for ranges over several shards, so that a dead one holds no other's room
	joins    singleflight.Group

	watchStreams  sync.Map // a set of *rpc.Stream
	movingWatches sync.Map // those with keys that a split is moving, and the *topology.Shard that they leave
}

// Run serves the router's ports, whatever the state of their shards, until ctx ends.
func Run(ctx context.Context, o Options) error {
	r, err := newRouter(o)
	if err != nil {
		return err
	}
	if o.Tracing.Enabled {
		if r.tracer, err = tracing.Start(ctx, o.Tracing, o.ID, o.Log); err != nil {
			return err
		}
		defer r.tracer.Close()
	}
	listeners := make([]net.Listener, len(r.self.Ports))
	for i, p := range r.self.Ports {
		if listeners[i], err = listen(ctx, p.Address); err != nil {
			return fmt.Errorf("router %s: %w", o.ID, err)
		}
		defer listeners[i].Close()
	}
	for _, s := range r.servedShards() {
		r.shards[s] = r.connect(s, o.Trust)
		defer r.shards[s].close()
	}
	defer r.unserved.close()
	if err := r.startControls(ctx, o); err != nil {
		return err
	}
	r.handleAdmin(o.Admin)
	files, err := r.clientFiles()
	if err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	streams, endStreams := context.WithCancel(context.WithoutCancel(ctx))
	defer endStreams()
	context.AfterFunc(ctx, func() { time.AfterFunc(streamDrainTime, endStreams) })
	running, stopped := context.WithCancel(context.WithoutCancel(ctx)) // to drain is progress too
	defer stopped()
	go r.beat(running, o.Pulse)
	var servers []*rpc.Server
	for i, p := range r.self.Ports {
		server, err := r.newPort(p.Shard).newServer(streams, o.Trust.ServerTLS(trust.Client), files, r.doorman.Keep(p, r.groupsOf(p)))
		if err != nil {
			return err
		}
		servers = append(servers, server)
		group.Go(func() error { return server.Serve(listeners[i]) })
		group.Go(func() error {
			<-ctx.Done()
			drain, cancel := context.WithTimeout(context.WithoutCancel(ctx), drainTime)
			defer cancel()
			server.Shutdown(drain)
			return nil
		})
	}
	registerOverflow(o.Metrics, servers)
	r.doorman.Register(o.Metrics)
	go r.doorman.Run(ctx)
	return group.Wait()
}

func newRouter(o Options) (*router, error) {
	self := o.Cluster.Router(o.ID)
	if self == nil {
		return nil, fmt.Errorf("the cluster has no router named %q", o.ID)
	}
	rules, err := access.NewRules(o.Cluster.Admission, o.Cluster.EtcdPrefix)
	if err != nil {
		return nil, err
	}
	r := &router{
		cluster: o.Cluster, self: self, log: o.Log, admin: o.Admin, trust: o.Trust, scheme: "http://",
		tenure: o.Tenure, runDir: o.RunDir, stamps: o.Stamps,
		clusterID: o.Cluster.EtcdID(), memberID: memberID(o.Cluster, self),
		historyBytes: watchHistoryBytes(cmp.Or(self.Machine.MemoryBytes, o.MemoryBytes)),
		shards:       map[*topology.Shard]*shard{}, rules: rules, merges: readroom.NewPool(listBytes),
	}
	unreached := func() []string { return r.groupsByReach(false) }
	r.doorman = doorman.New(doorman.Options{Self: self, Latest: o.Latest, Unreached: unreached, Deserted: r.desert, Trust: o.Trust, Log: o.Log})
	if o.Trust != nil {
		r.scheme = "https://"
	}
	return r, nil
}

func (r *router) servedShards() (served []*topology.Shard) {
	for _, s := range r.cluster.Shards {
		if slices.ContainsFunc(r.self.Ports, func(p topology.Port) bool { return p.Serves(s) }) {
			served = append(served, s)
		}
	}
	return served
}

func memberID(c *topology.Cluster, r *topology.Router) uint64 {
	return xxhash.Sum64String(c.ID + "/" + r.ID)
}
