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
	rules := &rulesFile{router: r, inForce: r.cluster.Admission}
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
type rulesFile struct {
	*router
	mu      sync.Mutex
	loaded  []byte
	inForce access.Config
}

// reload returns the rules that are then in force.
func (f *rulesFile) reload() access.Config {
	f.mu.Lock()
	defer f.mu.Unlock()
	text, err := os.ReadFile(f.cluster.Path)
	if err != nil || bytes.Equal(text, f.loaded) {
		return f.inForce
	}
	f.loaded = text
	config, err := topology.ParseAdmission(text)
	if err == nil {
		err = f.rules.Reload(config)
	}
	if err != nil {
		f.log.Error("the admission rules stay as they were", "file", f.cluster.Path, "error", err)
	} else if !config.Equal(f.inForce) {
		f.inForce = config
		f.endRestrictedWatches()
		f.log.Info("admission rules loaded", "rules", len(config.Rules))
	}
	return f.inForce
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
