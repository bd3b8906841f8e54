// Package host runs a machine's part of a cluster: it founds replicas, starts
// and restarts processes, and gives each its share of the machine.
//
// Everything that a machine keeps is in one directory:
//
//	catalog.json   the machine's copy of the catalog, and its votes
//	cluster.yaml   the catalog's file as the machine runs it, which its processes follow
//	host.json      which machines run here, from which program, and in which lineage
//	unconfirmed    there while the directory is new, and has joined no catalog
//	data/ID/       one replica's files
//	moved/ID.*/    the files of a replica that has left, until its shard proves the removal
//	moved/kept.*/  the files of an old stripe, until every replica of the new ones has the keys
//	logs/ID.log    one process's log; ID.stderr has what it printed as it died
//	run/           locks, and files that the processes share
//
// A process needs only this directory and its ID, and holds a lock on
// run/ID.lock for as long as it lives. The kernel says who holds a lock, so no
// record of a pid can go stale, and it does not matter who started the process.
//
// The packages in this folder serve every process on a machine: adminserver and adminapi are the two ends
// of the admin ports, clerk keeps the catalog, share divides memory and cores, gctune paces the collector, and build names the build.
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

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/topology"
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

	unconfirmed bool // the directory is new, so cluster is only the machine's own file, which may be old or an edit that nobody applied

	Executable  string   `json:"executable"`
	RouterFlags []string `json:"router_flags,omitempty"`
	Machines    []string `json:"machines"`
	Formerly    string   `json:"formerly,omitempty"` // the machine's name, until a cluster.yaml that renames it is saved

	// These are the catalog's, and empty until the machine has joined one. Revision is the one that last changed the file.
	Lineage  catalog.Lineage `json:"lineage,omitzero"`
	Revision uint64          `json:"revision,omitempty"`
	Removed  []string        `json:"removed,omitempty"`
	Leap     catalog.Leap    `json:"leap,omitzero"`

	Source   source `json:"source,omitempty"`
	Unbidden uint64 `json:"unbidden,omitempty"` // drawn by a new directory, and kept until its routers may start; see unbidden.go
	// Trials has the lineages of restores that claimed the machine while its own cluster was seen to run; see succession.go.
	Trials []uint64 `json:"trials,omitempty"`
	// OwnRules were in force under a release that let each machine have its own. Their denials hold here until the next `apply`.
	OwnRules *access.Config `json:"own_rules,omitempty"`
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

// position returns the lineage that the machine follows now, and the revision of its file.
func (d dir) position() (lineage, revision uint64, err error) {
	var saved site
	text, err := os.ReadFile(d.path("host.json"))
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	return saved.Lineage.ID, saved.Revision, err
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
	if s.Formerly != "" { // a later file may give that name to another machine
		s.Formerly = ""
		if err := s.saveHost(); err != nil {
			return err
		}
	}
	if err := os.Remove(mark); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, disk.OS().SyncDir(string(s.dir)))
	}
	return nil
}

func (s *site) saveHost() error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return errors.Join(s.dir.writeFile(s.dir.path("host.json"), text), s.saveRemoved())
}

func (s *site) saveCluster() error {
	text, err := s.cluster.WithAdmission(s.rulesInForce()).EncodeWithRemoved(s.Removed)
	if err != nil {
		return err
	}
	const notice = "# The cluster as this machine runs it. Edit your own cluster file, not this copy.\n"
	return s.dir.writeFile(s.dir.clusterFile(), append([]byte(notice), text...))
}

func (s *site) rulesInForce() access.Config {
	if s.OwnRules == nil || s.OwnRules.LiftedBy(s.cluster.Admission) == "" {
		return s.cluster.Admission
	}
	return s.cluster.Admission.And(*s.OwnRules)
}

// ownReplicas returns the replicas that run from the site.
func (s *site) ownReplicas() (here []*topology.Replica) {
	for _, m := range s.processes() {
		if isReplica(m) {
			here = append(here, m.Shard.Member(m.Member))
		}
	}
	return here
}

// replica returns the replica with an ID that runs from the site, or nil.
func (s *site) replica(id string) *topology.Replica {
	for _, machine := range s.Machines {
		if r := s.cluster.ReplicaOn(id, machine); r != nil {
			return r
		}
	}
	return nil
}

func (s *site) runs(m *topology.Machine) bool { return slices.Contains(s.Machines, m.Name) }

// processes lists the processes that run from the site.
func (s *site) processes() []topology.Process { return s.processesIn(s.cluster) }

func (s *site) processesIn(c *topology.Cluster) []topology.Process {
	return slices.DeleteFunc(c.Processes(), func(m topology.Process) bool { return !s.runs(m.Machine) })
}

func (s *site) argv(m topology.Process) []string {
	argv := []string{s.Executable, string(m.Kind), "--dir", string(s.dir), "--id", m.ID}
	if m.Kind == topology.RouterKind {
		return append(argv, s.RouterFlags...)
	}
	return argv
}
