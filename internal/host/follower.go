package host

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"keyspace/internal/build"
	"keyspace/internal/replica"
	"keyspace/internal/topology"
)

const followPoll = time.Second

// ProcessReport is what a replica's or router's GET /process answers.
type ProcessReport struct {
	ID string `json:"id"`
	// Peers has the address at which a replica accepts each member of its shard, and at no other.
	Peers map[string]string `json:"peers,omitempty"`
	// OldSettings and OldProgram say that a restart would change something.
	OldSettings bool `json:"old_settings"`
	OldProgram  bool `json:"old_program"`
	// Build is what it runs, and Installed what a restart would. BadProgram says why that would not start.
	Build      build.Info `json:"-"`
	Installed  build.Info `json:"installed"`
	BadProgram string     `json:"bad_program,omitempty"`
}

// A follower keeps a process in step with cluster.yaml. Replicas' moves and shares
// of memory take effect at once; for anything else it can only say that a restart is due.
type follower struct {
	site    *site // as the process started
	self    member
	machine capacity
	program os.FileInfo
	log     *slog.Logger

	share atomic.Pointer[replica.Share]

	mu     sync.Mutex
	seen   os.FileInfo // of the file that latest came from
	latest *topology.Cluster
}

func newFollower(s *site, self member, log *slog.Logger) (f *follower, err error) {
	f = &follower{site: s, self: self, log: log, seen: s.readAfter, latest: s.cluster}
	f.program, _ = os.Stat(s.Executable) // nil if it has gone, which counts as old
	f.machine, err = measureMachine(s.dir)
	f.takeShare(s.cluster)
	return f, err
}

func (f *follower) run(ctx context.Context) {
	for failing := false; sleep(ctx, followPoll); {
		_, err := f.refresh()
		if err != nil && !failing {
			f.log.Warn("cannot follow the cluster file", "error", err)
		}
		failing = err != nil
	}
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
	latest, err := topology.Load(f.site.dir.clusterFile())
	if err != nil {
		return nil, err
	}
	for _, id := range f.site.cluster.Follow(latest) {
		f.log.Info("a replica moved", "replica", id, "to", latest.Replica(id).Address)
	}
	f.takeShare(latest)
	f.seen, f.latest = info, latest
	return latest, nil
}

func (f *follower) report() (ProcessReport, error) {
	latest, err := f.refresh()
	if err != nil {
		return ProcessReport{}, err
	}
	program, _ := os.Stat(f.site.Executable) // nil if it has gone
	started := f.site.cluster
	report := ProcessReport{
		ID:          f.self.id,
		OldProgram:  !sameFile(program, f.program),
		OldSettings: NeedsRestart(started, latest, f.self.id),
	}
	if report.Installed = build.This(); report.OldProgram {
		if report.Installed, err = build.Of(f.site.Executable); err != nil {
			report.BadProgram = err.Error()
		}
	}
	if f.self.kind == Replica {
		report.Peers = map[string]string{}
		for _, r := range f.self.shard.Replicas {
			report.Peers[r.ID] = latest.Replica(r.ID).Address
		}
	}
	return report, nil
}

func (f *follower) takeShare(c *topology.Cluster) {
	if f.self.kind != Replica || c.Shard(f.self.shard.Name) == nil {
		return
	}
	share := shardShare(c, c.Shard(f.self.shard.Name), f.machine)
	if before := f.share.Swap(&share); before == nil || *before != share {
		f.log.Info("its share of memory is set", "budget_bytes", share.BudgetBytes, "history_bytes", share.HistoryBytes)
	}
}

// NeedsRestart reports whether a process that started from one file must restart to run as another says.
func NeedsRestart(started, latest *topology.Cluster, id string) bool {
	return settings(latest, id) != settings(started, id)
}

// settings spells out what a process reads only when it starts.
func settings(c *topology.Cluster, id string) string {
	if r := c.Replica(id); r != nil {
		parts := []any{r.Address, r.Shard.Class, r.Shard.HistoryAge, len(r.Shard.Replicas)}
		for _, lender := range c.Lenders(r.Shard) { // it dials their replicas
			parts = append(parts, len(lender.Replicas))
		}
		return fmt.Sprintln(parts...)
	}
	r := c.Router(id)
	if r == nil {
		return ""
	}
	parts := []any{r.AdminAddress, r.Class, c.WatchProgressInterval, c.MaxRequestBytes}
	for _, port := range r.Ports {
		parts = append(parts, port.Address)
		for _, shard := range c.Shards {
			if port.Serves(shard) {
				parts = append(parts, shard.Name, shard.Class, len(shard.Replicas), shard.Split)
			}
		}
	}
	return fmt.Sprintln(parts...)
}
