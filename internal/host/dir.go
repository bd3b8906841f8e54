// Package host runs a machine's part of a cluster: it founds replicas, starts
// and restarts processes, and gives each its share of the machine.
//
// Everything that a machine keeps is in one directory:
//
//	cluster.yaml   the cluster as last started, with nothing left to choose
//	host.json      which machines run here, from which program, and whose admission rules
//	unconfirmed    there while the directory is new, and no machine has confirmed its file
//	data/ID/       one replica's files
//	moved/ID.*/    the files of a replica that has left, until its shard proves the removal
//	logs/ID.log    one process's log; ID.stderr has what it printed as it died
//	run/           locks, and files that the processes share
//
// A process needs only this directory and its ID, and holds a lock on
// run/ID.lock for as long as it lives. The kernel says who holds a lock, so no
// record of a pid can go stale, and it does not matter who started the process.
//
// The packages in this folder serve every process on a machine: adminserver and adminapi are the two ends
// of the admin ports, share divides memory and cores, gctune paces the collector, and build names the build.
package host

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
)

const (
	privateDir  = 0o700
	privateFile = 0o600

	unconfirmedMark = "unconfirmed"
)

// A dir is the absolute path of a machine's directory.
type dir string

func newDir(path string) (dir, error) {
	absolute, err := filepath.Abs(path)
	return dir(absolute), err
}

func (d dir) path(names ...string) string {
	return filepath.Join(string(d), filepath.Join(names...))
}

func (d dir) clusterFile() string       { return d.path("cluster.yaml") }
func (d dir) dataDir(id string) string  { return d.path("data", id) }
func (d dir) lockFile(id string) string { return d.path("run", id+".lock") }

func (d dir) create() error {
	return errors.Join(
		os.MkdirAll(d.path("data"), privateDir),
		os.MkdirAll(d.path("moved"), privateDir),
		os.MkdirAll(d.path("logs"), privateDir),
		os.MkdirAll(d.path("run"), privateDir),
	)
}

// writeFile replaces a file atomically and durably. It does not fail for one that has the content already, so that a machine starts on a full disk.
func (d dir) writeFile(name string, content []byte) error {
	if err := renameio.WriteFile(name, content, privateFile, renameio.WithTempDir(string(d))); err != nil {
		if old, unread := os.ReadFile(name); unread != nil || !bytes.Equal(old, content) {
			return err
		}
	}
	return disk.OS().SyncDir(string(d))
}

// A site is the part of a cluster that runs from one directory.
type site struct {
	dir       dir
	cluster   *topology.Cluster
	readAfter os.FileInfo // of the cluster file, just before openSite read it

	unconfirmed bool // see learn.go
	written     int  // the generation in the machine's own file
	disregarded int  // no file up to this generation is worth learning

	unproven []string // lone replicas whose directories may be old copies; see lone.go

	Executable string   `json:"executable"`
	Machines   []string `json:"machines"`
	Formerly   string   `json:"formerly,omitempty"`   // the machine's name, until a cluster.yaml that renames it is saved
	Renumbered []string `json:"renumbered,omitempty"` // see renumber.go
	Relocated  []string `json:"relocated,omitempty"`  // see arrive.go
	Original   bool     `json:"original,omitempty"`   // founded by --init; earlier releases did not say
	Unheard    bool     `json:"unheard,omitempty"`    // see lone.go

	Heritage  adminapi.Heritage  `json:"heritage"`            // see heritage.go
	Inherited bool               `json:"inherited,omitempty"` // this release has run here, so the logs have no more to tell
	Restoring adminapi.Restoring `json:"restoring,omitzero"`  // see fellows.go

	Rules *rulebook `json:"rules,omitempty"` // nil only as read from an earlier build's directory
}

func openSite(path string) (*site, error) {
	d, err := newDir(path)
	if err != nil {
		return nil, err
	}
	s := &site{dir: d}
	_, unmarked := os.Stat(d.path(unconfirmedMark))
	s.unconfirmed = unmarked == nil
	s.readAfter, _ = os.Stat(d.clusterFile()) // Load reports a failure
	s.cluster, err = topology.LoadSaved(d.clusterFile())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("there is no cluster in %s: name its directory with --dir", d)
	} else if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(d.path("host.json"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s has a cluster.yaml but no host.json, so it is not a cluster's directory: give --dir one of its own", d)
	} else if err != nil {
		return nil, err
	}
	if err = json.Unmarshal(text, s); s.cluster.Machine(s.Formerly) != nil {
		s.Machines = []string{s.Formerly}
	}
	if err != nil || len(s.Machines) == 0 || s.cluster.Machine(s.Machines[0]) == nil {
		return nil, errors.Join(fmt.Errorf("%s names no machine of the cluster", d.path("host.json")), err)
	}
	return s, nil
}

// save writes cluster.yaml after all that must be said of it, since its presence means that the directory is complete.
func (s *site) save() error {
	mark := s.dir.path(unconfirmedMark)
	if s.unconfirmed {
		if err := s.dir.writeFile(mark, nil); err != nil {
			return err
		}
	}
	if err := s.saveHost(); err != nil {
		return err
	}
	if err := s.saveCluster(); err != nil || s.unconfirmed {
		return err
	}
	return errors.Join(os.RemoveAll(mark), disk.OS().SyncDir(string(s.dir)))
}

func (s *site) saveHost() error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return errors.Join(s.dir.writeFile(s.dir.path("host.json"), text), s.saveRemoved(), s.updateRemovedComment())
}

func (s *site) saveCluster() error {
	text, err := s.cluster.WithAdmission(s.Rules.inForce()).Encode()
	if err != nil {
		return err
	}
	const notice = "# The cluster as last started here. Edit your own cluster file, not this copy.\n"
	return s.dir.writeFile(s.dir.clusterFile(), s.namingRemoved(append([]byte(notice), text...)))
}

func (s *site) runs(m *topology.Machine) bool { return slices.Contains(s.Machines, m.Name) }

// processes lists the processes that run from the site.
func (s *site) processes() []topology.Process { return s.processesIn(s.cluster) }

func (s *site) processesIn(c *topology.Cluster) []topology.Process {
	return slices.DeleteFunc(c.Processes(), func(m topology.Process) bool { return !s.runs(m.Machine) })
}

func (s *site) argv(m topology.Process) []string {
	return []string{s.Executable, string(m.Kind), "--dir", string(s.dir), "--id", m.ID}
}
