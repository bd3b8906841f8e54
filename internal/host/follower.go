package host

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/host/build"
	"example.com/keyspace.git/internal/host/share"
	"example.com/keyspace.git/internal/host/tenure"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/trust"
)

const followPoll = time.Second

// A follower keeps a process in step with cluster.yaml. Replicas' moves, shares of memory
// and a lower priority take effect at once; for anything else it can only say that a restart is due.
type follower struct {
	site    *site // as the process started
	self    topology.Process
	machine share.Size
	program os.FileInfo
	trust   *trust.Store
	log     *slog.Logger

	share     atomic.Pointer[replica.Share]
	callers   *tenure.Callers
	installed installation

	mu       sync.Mutex
	seen     os.FileInfo // of the machine's file, when it was last read
	saved    uint64      // its revision
	latest   *topology.Cluster
	heard    uint64 // the revision of latest, if that came from another machine; see hearsay.go
	priority share.Priority
}

// start takes up the site's file.
func (f *follower) start() (err error) {
	s := f.site
	f.seen, f.saved, f.latest, f.callers = s.readAfter, s.Revision, s.cluster, tenure.NewCallers(s.cluster, stopGrace)
	s.cluster.Kin.SetLineage(s.Lineage.ID)
	f.trust.ShutOut(outcastsOf(s.cluster, s.cluster.Removed))
	f.giveWay(s.cluster)
	f.machine, err = share.Measure(s.dir.path("data"))
	f.takeShare(s.cluster)
	return err
}

func (f *follower) run(ctx context.Context) {
	for failing := false; pause.For(ctx, pause.ToBeat(followPoll)); {
		_, err := f.refresh()
		if err != nil && !failing {
			f.log.Warn("cannot follow the cluster file", "error", err)
		}
		failing = err != nil
	}
}

func outcastsOf(file *topology.Cluster, removed []string) trust.Outcasts {
	return trust.Outcasts{Machines: removed, People: file.Admission.ShutOut()}
}

func sameFile(a, b os.FileInfo) bool {
	return os.SameFile(a, b) && a.ModTime().Equal(b.ModTime()) && a.Size() == b.Size()
}

func (f *follower) refresh() (*topology.Cluster, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	info, err := os.Stat(f.site.dir.clusterFile())
	if err != nil || sameFile(info, f.seen) {
		return f.latest, err
	}
	latest, err := topology.LoadSaved(f.site.dir.clusterFile())
	if err != nil {
		return nil, err
	}
	lineage, revision, err := f.site.dir.position()
	if err != nil {
		return nil, err
	}
	if f.seen, f.saved = info, revision; revision < f.heard && lineage == f.site.cluster.Kin.Lineage() {
		return f.latest, nil
	}
	f.site.cluster.Kin.SetLineage(lineage)
	f.site.cluster.Follow(latest)
	f.trust.ShutOut(outcastsOf(latest, latest.Removed))
	f.takeShare(latest)
	f.giveWay(latest)
	f.callers.Follow(latest)
	f.latest, f.heard = latest, 0
	return latest, nil
}

func (f *follower) report() (adminapi.ProcessReport, error) {
	latest, err := f.refresh()
	if err != nil {
		return adminapi.ProcessReport{}, err
	}
	program, _ := os.Stat(f.site.Executable) // nil if it has gone
	started := f.site.cluster
	report := adminapi.ProcessReport{
		ID:          f.self.ID,
		Dropped:     f.callers.Dropped(),
		Served:      f.callers.Served(),
		Lapsing:     f.callers.Lapsing(),
		Young:       f.callers.IsYoung(),
		OldProgram:  !sameFile(program, f.program),
		OldSettings: NeedsRestart(started, latest, f.self),
	}
	if report.Installed = build.This(); report.OldProgram {
		if report.Installed, err = f.installed.buildOf(f.site.Executable); err != nil {
			report.BadProgram = err.Error()
		}
	}
	return report, nil
}

func (f *follower) giveWay(c *topology.Cluster) {
	if err := f.priority.GiveWay(f.self, f.site.processesIn(c)); err != nil {
		f.log.Warn("the CPU priority could not be set", "error", err)
	}
}

func (f *follower) takeShare(c *topology.Cluster) {
	if f.self.Kind != topology.ReplicaKind || c.Shard(f.self.Shard.Name) == nil {
		return
	}
	now := share.Of(c, c.Shard(f.self.Shard.Name), f.machine)
	if before := f.share.Swap(&now); before == nil || *before != now {
		f.log.Info("its share of memory is set", "budget_bytes", now.BudgetBytes, "history_bytes", now.HistoryBytes)
	}
}

// NeedsRestart reports whether a process that started from one file must restart to run as another says.
func NeedsRestart(started, latest *topology.Cluster, p topology.Process) bool {
	return settings(latest, p) != settings(started, p)
}

// settings spells out what a process reads only when it starts.
func settings(c *topology.Cluster, p topology.Process) string {
	if r := c.ReplicaOn(p.ID, p.Machine.Name); r != nil {
		return fmt.Sprintln(r.Address, r.Shard.Class, r.Shard.HistoryAge, r.Machine.DiskRate, r.Machine.DiskIOPS)
	}
	r := c.Router(p.ID)
	if r == nil {
		return ""
	}
	parts := []any{r.AdminAddress, r.Class, c.WatchProgressInterval, c.MaxRequestBytes, layoutOf(c, r)}
	for _, port := range r.Ports {
		parts = append(parts, port.Address)
	}
	return fmt.Sprintln(parts...)
}

// layoutOf spells out the shards and stripes behind each of a router's ports.
func layoutOf(c *topology.Cluster, r *topology.Router) string {
	var parts []any
	for i, port := range r.Ports {
		for _, shard := range c.Shards {
			if port.Serves(shard) {
				parts = append(parts, i, shard.Name, shard.Class, shard.Split, shard.Edition)
				for _, spare := range shard.Spares {
					parts = append(parts, spare.Name)
				}
			}
		}
	}
	return fmt.Sprintln(parts...)
}
