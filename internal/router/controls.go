package router

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/quota"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/traffic"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	rulesPoll       = 500 * time.Millisecond
	maxCapJSONBytes = 4096
)

// startControls gives an operator the router's metrics and traffic, caps, and rules that follow the cluster file.
func (r *router) startControls(ctx context.Context, o Options) error {
	r.caps = quota.NewCaps(r.laneSize())
	file := &capFile{path: filepath.Join(o.RunDir, r.self.ID+quota.CapsSuffix), caps: r.caps}
	if err := file.load(); err != nil {
		r.log.Error("the saved caps could not be read: set them again", "error", err)
	}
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
		}
	}()
	o.Admin.HandleFunc("GET /rules", func(w http.ResponseWriter, _ *http.Request) { writeJSON(w, http.StatusOK, rules.reload()) })
	o.Admin.HandleFunc("GET /traffic", func(w http.ResponseWriter, _ *http.Request) {
		_, unsaved := os.Stat(file.path)
		snapshot := traffic.Snapshot{Caps: r.caps.List(time.Now()), Untold: unsaved != nil}
		for _, s := range r.servedShards() {
			snapshot.Shards = append(snapshot.Shards, r.shards[s].meter.Report())
		}
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(snapshot)
	})
	o.Admin.HandleFunc("POST /caps", func(w http.ResponseWriter, request *http.Request) {
		var limit quota.Cap
		err := json.NewDecoder(http.MaxBytesReader(w, request.Body, maxCapJSONBytes)).Decode(&limit)
		if err == nil {
			err = r.caps.Set(time.Now(), limit)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		r.log.Warn("cap changed", "namespace", limit.Namespace, "shard", limit.Shard, "puts_per_s", limit.PerSecond, "for", limit.For)
		if err := file.save(); err != nil {
			http.Error(w, "the change holds only until this router restarts: "+err.Error(), http.StatusInternalServerError)
		}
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

// A capFile keeps caps over a restart.
type capFile struct {
	mu   sync.Mutex
	path string
	caps *quota.Caps
}

type savedCaps struct {
	At   time.Time   `json:"at"`
	Caps []quota.Cap `json:"caps"`
}

func (f *capFile) save() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	text, err := json.Marshal(savedCaps{At: now, Caps: f.caps.List(now)})
	if err != nil {
		return err
	}
	return renameio.WriteFile(f.path, text, 0o600)
}

func (f *capFile) load() error {
	text, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	var saved savedCaps
	if err := json.Unmarshal(text, &saved); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	passed := max(time.Since(saved.At), 0)
	for _, limit := range saved.Caps {
		limit.For = max(limit.For-passed, 0)
		err = errors.Join(err, f.caps.Set(time.Now(), limit))
	}
	return err
}
