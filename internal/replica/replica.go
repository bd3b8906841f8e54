// Package replica assembles one replica of one shard, and serves its peers and routers.
//
// A write passes through routers.go, which reads it; propose.go, which makes one
// entry of many; the consensus.Node, which has core.go sync it and peers.go
// replicate it; and apply.go, which runs and answers it. Reads are in reads.go.
//
// One mutex guards the Node and the leader's queue, and is never held across a
// sync, an apply or a network write. So a stuck disk or state stops neither the
// ticks nor the heartbeats, and the Node can see the stall and act on it.
//
// The packages in this folder are a replica's parts: consensus, proposer, state, wal, disk and faults.
package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	reopenEvery = 500 * time.Millisecond
	// stopWithin bounds the wait for a disk that may never answer.
	stopWithin = 3 * time.Second
)

// A Share is what each replica of a shard may hold in memory.
type Share struct {
	BudgetBytes  int64 // current keys and values
	HistoryBytes int64 // superseded versions
	// UnpackingBytes is how far past its budget the shard may go for values that stop packing.
	UnpackingBytes int64
	// LeaseBudgetBytes is, for an ordering group, the budget of which TTL leases may take their part. Each stripe holds them all.
	LeaseBudgetBytes int64
}

// Options describe a replica's process.
type Options struct {
	Cluster         *topology.Cluster
	ID              string
	Member          uint64 // tells apart two replicas that have the ID, while it moves; 0 means the one that stays
	DataDir, RunDir string
	Share           func() Share // may change at any time, and must not block
	Trust           *trust.Store
	Log             *slog.Logger
	Admin           *http.ServeMux
	Metrics         prometheus.Registerer
	// Beside, unless it is nil, runs for as long as the replica. It can ask what the replica
	// has to do for TTL leases, which is nothing unless it leads.
	Beside func(ctx context.Context, chores func() shardapi.LeaseChores)
	// AdmitCaller, unless it is nil, can refuse a router by the names in its Hello and its certificate, or hang up on it later. It must not block.
	AdmitCaller func(name, certificate string, hangUp func()) (release func(), err error)
}

// A process is what outlasts any one opening of the log.
type process struct {
	Options
	self     *topology.Replica
	files    disk.FS
	diskPace disk.Pace
	witness  wal.Witness
	started  time.Time
	metrics  metrics
	link     linkLoad
	farFeeds atomic.Int32 // connections for feeds from other machines
	pushes   atomic.Int32 // open requests that follow changes or the frontier

	diskReserve    diskReserve
	lastDifference atomic.Pointer[difference]
	forced         atomic.Pointer[forcing]

	core    atomic.Pointer[core]   // nil while the log is closed
	trouble atomic.Pointer[string] // why it is closed
	// unwritable takes the peers' connections in place of core, while the disk has no room.
	unwritable atomic.Pointer[core]
}

// Run serves until ctx ends, then hands over leadership and returns. When the
// disk fails or fills, the replica drops out and keeps trying to open its log again.
func Run(ctx context.Context, o Options) error {
	p, err := newProcess(o)
	if err != nil {
		return err
	}
	size, err := disk.Capacity(o.DataDir)
	if err != nil {
		return err
	}
	p.diskReserve, p.files = reserveDisk(p.files, size, o.DataDir, p.self, o.Cluster)
	return p.run(ctx)
}

func (p *process) run(ctx context.Context) error {
	p.addAdminRoutes()
	listener, err := (&net.ListenConfig{}).Listen(ctx, "tcp", p.self.Address)
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	if err := wal.TakeOver(identity(p.Cluster, p.self), p.self.Address, p.DataDir); err != nil {
		return fmt.Errorf("note which directory runs: %w", err)
	}
	go p.accept(listener)
	if p.Beside != nil {
		go p.Beside(ctx, p.leaseChores)
	}

	stopped := make(chan error, 1)
	go func() { stopped <- p.keepOpen(ctx) }()
	select {
	case err := <-stopped:
		return err
	case <-ctx.Done():
	}
	select {
	case err := <-stopped:
		return err
	case <-time.After(stopWithin):
		p.Log.Warn("stopping without waiting for the disk")
		return nil
	}
}

func newProcess(o Options) (*process, error) {
	self, err := find(o.Cluster, o.ID)
	if err != nil {
		return nil, err
	}
	self = cmp.Or(self.Shard.Member(o.Member), self)
	p := &process{Options: o, self: self, started: time.Now()}
	p.trouble.Store(new(readingLog))
	class := self.Shard.Class
	paced := disk.Options{Dir: o.DataDir, RunDir: o.RunDir, Critical: class.Policy().Protected, Bulk: class.Policy().Floods, Provisioned: self.Machine.DiskRate, Operations: self.Machine.DiskIOPS}
	if p.files, err = disk.ForReplica(paced); err != nil {
		return nil, err
	}
	if p.diskPace, err = disk.OpenPace(paced); err != nil {
		return nil, err
	}
	if p.link.shared, err = disk.OpenLink(o.RunDir); err != nil {
		return nil, err
	}
	p.metrics = p.registerMetrics(p.diskPace.Rate)
	p.witness, err = wal.MachineWitness(identity(o.Cluster, self), o.DataDir)
	return p, err
}

func find(cluster *topology.Cluster, id string) (*topology.Replica, error) {
	if self := cluster.Replica(id); self != nil {
		return self, nil
	}
	return nil, fmt.Errorf("the cluster has no replica %q", id)
}

func identity(cluster *topology.Cluster, self *topology.Replica) wal.Identity {
	return wal.Identity{Cluster: cluster.ID, Shard: self.Shard.Name, Replica: self.RaftID}
}

func members(shard *topology.Shard) []uint64 { return roster.IDs(shard.Listed()) }

// now reads the process's monotonic clock.
func (p *process) now() time.Duration { return time.Since(p.started) }

func (p *process) keepOpen(ctx context.Context) error {
	var refused int64
	var offered bool
	for first, readableAt := true, p.now(); ; first = false {
		log, err := wal.Open(wal.Options{
			FS: p.files, Dir: p.DataDir, Identity: identity(p.Cluster, p.self), Witness: p.witness, Log: p.Log, WillReadSnapshot: first,
			GiveUpUnreadable: p.now()-readableAt > giveUpAfter && p.othersHoldAll(ctx), RoomBytes: refused, WholePages: p.self.Shard.Class.Policy().Floods,
		})
		if _, diskFailed := errors.AsType[syscall.Errno](err); err != nil && !diskFailed {
			return err // the files are not ours to use, and waiting will not change that
		}
		if err == nil {
			err = errors.Join(p.serve(ctx, log, offered), log.Close())
			refused, offered = log.Refused(), errors.Is(err, errSnapshotOffered)
		}
		if !errors.Is(err, wal.ErrUnreadable) {
			readableAt = p.now()
		}
		if ctx.Err() == nil {
			p.noteTrouble(err)
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(reopenEvery):
		}
	}
}

func (p *process) noteTrouble(err error) {
	if why := err.Error(); why != *p.trouble.Swap(&why) {
		p.Log.Error("out of service until the log opens again", "error", err)
	}
}

// serve serves from an open log until that fails or ctx ends. One that is offered a snapshot needs no room for entries.
func (p *process) serve(ctx context.Context, log *wal.Log, offered bool) error {
	full := makeRoom(log)
	writable := full == nil || offered
	c, err := newCore(p, log, writable)
	if err != nil {
		return err
	}
	if !writable {
		p.noteTrouble(full)
		return c.abandonIfSpare(ctx, c.awaitRoom(ctx))
	}
	p.core.Store(c)
	return c.abandonIfSpare(ctx, c.run(ctx))
}

// accept hands each connection to the current core, or closes it if there is none.
func (p *process) accept(listener net.Listener) {
	for {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			p.Log.Warn("cannot accept a connection", "error", err)
			time.Sleep(reopenEvery)
			continue
		}
		if c := cmp.Or(p.core.Load(), p.unwritable.Load()); c == nil || !c.spawn(func() { c.serveConnection(socket) }) {
			_ = socket.Close()
		}
	}
}
