package replica_test

import (
	"encoding/json"
	"net/http"
	"os"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
)

type spoiler struct {
	pattern string
	spoil   func(path string) error
}

func emptyFile(path string) error { return os.Truncate(path, 0) }

// spoilInside overwrites a few bytes just after the header.
func spoilInside(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	_, err = f.WriteAt([]byte("spoilt"), disk.SectorBytes+10)
	return err
}

// replaceByCopy leaves a replica writing to a file that has no name.
func replaceByCopy(path string) error {
	contents, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path+".copy", contents, 0o600)
	}
	if err != nil {
		return err
	}
	return os.Rename(path+".copy", path)
}

var spoilers = map[string]spoiler{
	"an emptied log":      {"*.log", emptyFile},
	"an emptied snapshot": {"*.snap", emptyFile},
	"a spoilt log":        {"*.log", spoilInside},
	"a spoilt snapshot":   {"*.snap", spoilInside},
	"a replaced log":      {"*.log", replaceByCopy},
}

func (s *testShard) spoil(r *topology.Replica, by spoiler) {
	for _, name := range s.files(r, by.pattern) {
		s.must(by.spoil(name))
	}
}

func TestDamageToFilesAtRestIsMendedUnasked(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.mustPut("key", "old")
	for i, name := range []string{"an emptied log", "a spoilt log", "a spoilt snapshot"} {
		s.spoil(s.replicas()[i], spoilers[name])
	}
	s.mustPut("key", "value")
	for _, r := range s.replicas() {
		s.await(r.ID+" to have whole files", func() bool { return s.opensWhole(r) })
	}
}

func TestACleanStopMendsDamageToEveryReplicasFiles(t *testing.T) {
	for name, by := range spoilers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startShard(t, roomy)
			s.mustPut("key", "old")
			for _, r := range s.replicas() {
				s.spoil(r, by)
			}
			s.mustPut("key", "value")
			for _, r := range s.replicas() {
				s.stop(r)
			}
			for _, r := range s.replicas() {
				s.start(r)
			}
			s.awaitReady(s.replicas()...)
			s.wantValue("value")
		})
	}
}

func TestACleanStopWritesNothingAfterItHasReadTheFiles(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.mustPut("key", "value")
	for _, r := range s.replicas() {
		s.disk(r).replaced.Store(true)
		s.stop(r)
		s.disk(r).replaced.Store(false)
	}
	for _, r := range s.replicas() {
		s.start(r)
		s.await("its log to open", func() bool { return !s.statusOf(r).LogClosed })
		if _, lost := s.said.Load(r.ID + ": the log is an old copy, or has lost its end"); lost {
			t.Fatalf("%s has lost its last write", r.ID)
		}
	}
	s.awaitReady(s.replicas()...)
	s.wantValue("value")
}

func TestAReplicaThatIsAskedReadsItsFiles(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.mustPut("key", "value")
	r := s.leader()
	damage := func() string {
		var status replica.Status
		s.must(json.Unmarshal(s.admin(r, http.MethodGet, replica.StatusOfFiles).Body.Bytes(), &status))
		return status.Damage
	}
	if got := damage(); got != "" {
		t.Fatalf("sound files: %s", got)
	}
	s.disk(r).noSnapshots.Store(true) // so that it is not mended first
	s.spoil(r, spoilers["a spoilt log"])
	if got := damage(); !strings.Contains(got, ".log at offset 512") {
		t.Errorf("the damage is %q", got)
	}
	s.disk(r).noSnapshots.Store(false)
	s.await("whole files", func() bool { return s.opensWhole(r) })
}
