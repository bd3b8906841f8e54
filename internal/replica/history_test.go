package replica_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// refound stops the shard, moves to new directories and founds it there.
func (s *testShard) refound(found func(r *topology.Replica) error) {
	for _, r := range s.replicas() {
		s.stop(r)
	}
	s.client.Close()
	s.dirs = append(s.dirs, s.dir)
	s.dir = filepath.Join(s.dir, "next")
	for _, r := range s.replicas() {
		s.must(found(r))
		s.start(r)
	}
	s.connect()
	s.awaitReady(s.replicas()...)
}

func (s *testShard) fill(keys int, value string) {
	for i := range keys {
		if reply := s.put(fmt.Sprint("key-", i), []byte(value)); reply.Code != shardapi.OK {
			s.t.Fatalf("a write got code %d", reply.Code)
		}
	}
}

func (s *testShard) mustHold(keys int, value string) {
	s.t.Helper()
	for i := range keys {
		if got := s.get(fmt.Sprint("key-", i)).Kvs; len(got) != 1 || string(got[0].Value) != value {
			s.t.Fatalf("key %d is %v, want %q", i, got, value)
		}
	}
}

// Its witness vouches for the old directory, as when a service starts it without a reboot.
func TestAReplicaOfAnAbandonedHistoryGivesWay(t *testing.T) {
	for name, epochs := range map[string][2]uint64{
		"one backup restored twice":        {7, 7},
		"a restore with an earlier clock":  {4_000_000_000, 7},
		"a shard that is founded anew":     {0, 0},
		"a founding that follows a backup": {7, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startShard(t, roomy)
			saved := s.copyState(s.replicas()[0])
			for i, value := range []string{"abandoned", "current"} {
				s.refound(func(r *topology.Replica) error {
					if epochs[i] == 0 {
						return replica.Found(s.cluster, r.ID, s.dataDir(r))
					}
					return replica.FoundFrom(s.cluster, r.ID, s.dataDir(r), epochs[i], func(w io.Writer) error {
						_, err := w.Write(saved)
						return err
					})
				})
				s.fill(10+10*i, value)
			}
			old, current := s.replicas()[s.leader().RaftID%3], s.dir
			s.stop(old)
			s.dir = s.dirs[1]
			s.start(old)
			s.dir = current

			s.await("the old replica to lead", func() bool {
				s.mustHold(20, "current")
				s.admin(s.leader(), http.MethodPost, "/handover?to="+old.ID)
				return s.leader() == old
			})
			s.mustHold(20, "current")
			for _, r := range s.replicas() {
				files, err := os.ReadDir(s.dataDir(r))
				s.must(err)
				for _, f := range files {
					if strings.HasSuffix(f.Name(), ".old") {
						t.Errorf("%s of the serving majority set %s aside", r.ID, f.Name())
					}
				}
			}
		})
	}
}

func TestEmptyFoundersDoNotOverruleTheLastCopy(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.fill(1, "kept")
	survivor := s.leader()
	for _, r := range s.replicas() {
		s.stop(r)
	}
	for _, r := range s.replicas() {
		if r != survivor {
			s.wipe(r)
			s.must(replica.Found(s.cluster, r.ID, s.dataDir(r)))
		}
		s.start(r)
	}
	founder := s.replicas()[survivor.RaftID%3]
	s.await("a founder to say why it waits", func() bool {
		return strings.Contains(s.admin(founder, http.MethodGet, "/readyz").Body.String(), "founded empty, unlike "+survivor.ID)
	})
	s.await("the survivor to be chosen", func() bool {
		return s.admin(survivor, http.MethodPost, "/force?epoch=1800000000").Code == http.StatusOK
	})
	if answer := s.admin(founder, http.MethodPost, "/yield?epoch=1800000000"); answer.Code != http.StatusOK {
		t.Fatal(answer.Body)
	}
	s.awaitReady(s.replicas()...)
	s.mustHold(1, "kept")
	if answer := s.admin(founder, http.MethodPost, "/yield?epoch=1900000000"); answer.Code == http.StatusOK {
		t.Error("a replica that has a leader gave up its data")
	}
}
