// Package backup copies a running cluster's data into a directory, checks such
// a copy, and founds a new cluster's replicas from it.
//
// A backup is a directory:
//
//	SHARD.state    a shard's whole state (package state's snapshot), as an s2 stream
//	cluster.yaml   the layout that it was taken from
//	manifest.json  the Manifest; written last, so that a backup without one is unfinished
//	restored-N     empty; left by a restore that began in epoch N
//
// Each shard is consistent in itself. Different shards are taken at different moments.
package backup

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/state"
)

// Format is the version of a backup's layout.
const Format = 1

const (
	manifestFile = "manifest.json"
	clusterFile  = "cluster.yaml"
)

// Layout returns the name of the cluster file that the backup in dir was taken with.
func Layout(dir string) string { return filepath.Join(dir, clusterFile) }

// A Manifest lists what a backup holds.
type Manifest struct {
	Format int       `json:"format"`
	Taken  time.Time `json:"taken"`
	Shards []Shard   `json:"shards"`
	Gaps   []Gap     `json:"gaps,omitempty"`
	// Removals has the machines whose certificates the cluster shut out.
	Removals adminapi.Removals `json:"removals,omitempty"`
	// EndedLeases is only in earlier releases' backups.
	EndedLeases []state.EndedLease `json:"ended_leases,omitempty"`
}

// A Shard describes one shard's file.
type Shard struct {
	Name string `json:"name"`
	Owns string `json:"owns"` // which keys; a restore needs a shard that owns the same
	replica.StateSummary
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"`
}

// File returns the name of the shard's file.
func (s Shard) File() string { return filepath.Base(s.Name) + ".state" }

// Identity returns a number that only backups of the same moment share with the one in dir.
func Identity(dir string) uint64 {
	manifest, _ := readManifest(dir) // Founder reports a failure
	hash := fnv.New64a()
	for _, shard := range manifest.Shards {
		_, _ = fmt.Fprintln(hash, shard.Name, shard.Revision, shard.Keys)
	}
	return hash.Sum64()
}

func readManifest(dir string) (Manifest, error) {
	var m Manifest
	name := filepath.Join(dir, manifestFile)
	text, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return m, fmt.Errorf("%s is not a finished backup: it has no %s", dir, manifestFile)
	} else if err != nil {
		return m, err
	}
	if err := json.Unmarshal(text, &m); err != nil {
		return m, fmt.Errorf("%s: %w", name, err)
	}
	if m.Format != Format {
		return m, fmt.Errorf("%s has backup format %d, and this build reads format %d", name, m.Format, Format)
	}
	if len(m.Shards) == 0 {
		return m, fmt.Errorf("%s lists no shard", name)
	}
	return m, nil
}
