package router

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/traffic"
	"example.com/keyspace.git/internal/wire/pause"
)

const rulesPoll = 500 * time.Millisecond

// startControls gives an operator the router's metrics and traffic, caps, and rules that follow the cluster file.
func (r *router) startControls(ctx context.Context, o Options) error {
	r.caps = quota.NewCaps(r.laneSize())
	caps := &capFile{router: r, path: filepath.Join(o.RunDir, quota.LedgerFile)}
	caps.reload()
	for _, s := range r.shards {
		s.hub.Register(o.Metrics, s.Name)
		if err := o.Metrics.Register(s.meter); err != nil {
			return err
		}
		go s.meter.Run(ctx, r.log)
		s.keepRegulars(ctx, o.RunDir)
	}
	rules := &rulesFile{router: r, latest: o.Latest, saved: r.cluster.Admission, inForce: r.cluster.Admission}
	go func() {
		for pause.For(ctx, rulesPoll) {
			rules.reload()
			caps.reload()
		}
	}()
	o.Admin.HandleFunc("GET /rules", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, rules.reload()) })
	o.Admin.HandleFunc("GET /traffic", func(w http.ResponseWriter, _ *http.Request) {
		caps.reload()
		snapshot := traffic.Snapshot{Caps: r.caps.List(time.Now())}
		for _, s := range r.servedShards() {
			snapshot.Shards = append(snapshot.Shards, r.shards[s].meter.Report())
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(snapshot)
	})
	return nil
}

func (r *router) laneSize() (routers int) {
	for _, other := range r.cluster.Routers {
		if other.Lane == r.self.Lane {
			routers++
		}
	}
	return routers
}

// A rulesFile keeps a router's admission rules those of the cluster file, which the host replaces atomically.
// If another machine has a later file, the router also denies what that does.
type rulesFile struct {
	*router
	latest         func() *topology.Cluster
	mu             sync.Mutex
	loaded         []byte
	saved, inForce access.Config
}

// reload returns the rules of the machine's file, which are all that a restart is sure to keep.
func (f *rulesFile) reload() access.Config {
	f.mu.Lock()
	defer f.mu.Unlock()
	if text, err := os.ReadFile(f.cluster.Path); err == nil && !bytes.Equal(text, f.loaded) {
		f.loaded = text
		if _, config, err := topology.ParseProtection(text); err != nil {
			f.log.Error("the admission rules stay as they were", "file", f.cluster.Path, "error", err)
		} else {
			f.saved = config
		}
	}
	if config := f.latest().Admission.And(f.saved); !config.Equal(f.inForce) && f.rules.Reload(config) == nil { // both have been checked
		f.inForce = config
		f.endRestrictedWatches()
		f.log.Info("admission rules loaded", "rules", len(config.Rules))
	}
	return f.saved
}

// A capFile keeps a router's caps those of the catalog, which the host replaces atomically.
type capFile struct {
	*router
	path   string
	mu     sync.Mutex
	loaded []byte
}

func (f *capFile) reload() {
	f.mu.Lock()
	defer f.mu.Unlock()
	text, err := os.ReadFile(f.path)
	if err != nil || bytes.Equal(text, f.loaded) {
		return
	}
	f.loaded = text
	var ledger quota.Ledger
	if err := json.Unmarshal(text, &ledger); err != nil {
		f.log.Error("the caps stay as they were", "file", f.path, "error", err)
		return
	}
	f.caps.Follow(ledger)
	f.log.Info("caps loaded", "caps", len(ledger))
}
