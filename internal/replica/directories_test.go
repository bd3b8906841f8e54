package replica_test

import (
	"net/http"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAReplicaThatReturnsToItsFirstDirectoryWaitsForTheWritesThatItLacks(t *testing.T) {
	s := startShard(t, 8<<20)
	a, strayed, absent := s.replicas()[0], s.replicas()[1], s.replicas()[2]
	first := s.dir
	s.stop(strayed)
	s.dir = t.TempDir()
	s.dirs = append(s.dirs, s.dir)
	s.start(strayed)
	s.dir = first
	s.awaitReady(s.replicas()...)
	s.stop(absent)
	s.mustPut("key", "late")
	s.stop(strayed)
	s.stop(a)

	s.start(strayed)
	s.start(absent)
	s.await("it to wait, or to vote", func() bool {
		answer := s.admin(strayed, http.MethodGet, "/readyz")
		return answer.Code == http.StatusOK || strings.Contains(answer.Body.String(), "waiting for "+a.ID+", which may hold writes")
	})
	s.start(a)
	s.awaitReady(s.replicas()...)
	s.wantValue("late")
}

func (s *testShard) mustPut(key, value string) {
	s.t.Helper()
	s.await("a put of "+key, func() bool { return s.put(key, []byte(value)).Code == shardapi.OK })
}

func (s *testShard) wantValue(value string) {
	s.t.Helper()
	if kvs := s.get("key").GetKvs(); len(kvs) != 1 || string(kvs[0].GetValue()) != value {
		s.t.Errorf("the key is %v, want %q", kvs, value)
	}
}
