package replica_test

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *testShard) relayedEntries() (n float64) {
	for _, r := range s.running {
		families, err := r.metrics.Gather()
		s.must(err)
		for _, f := range families {
			if f.GetName() == "keyspace_replica_relayed_entries_total" {
				n += f.GetMetric()[0].GetCounter().GetValue()
			}
		}
	}
	return n
}

// Whichever follower relays, the shard goes on when it stops, and the other serves it its log when it is back.
func TestAFloodsLogIsRelayedWhileFollowersComeAndGo(t *testing.T) {
	s, random, value, puts := startShardOfClass(t, 1<<30, topology.Bulk), rand.NewChaCha8([32]byte{}), make([]byte, 64<<10), 0
	put := func() {
		_, _ = random.Read(value)
		if puts++; s.put(fmt.Sprint("key", puts%50), value).Code != shardapi.OK {
			t.Fatalf("put %d failed", puts)
		}
	}
	relay := func() {
		before := s.relayedEntries()
		s.await("entries to be relayed", func() bool { put(); return s.relayedEntries() > before+20 })
	}
	for _, r := range s.replicas() {
		if relay(); r == s.leader() {
			continue
		}
		s.stop(r)
		for range 50 {
			put()
		}
		s.start(r)
		s.awaitReady(r)
	}
	relay()
	var check replica.Check
	s.must(json.Unmarshal(s.admin(s.leader(), http.MethodPost, "/check").Body.Bytes(), &check))
	if len(check.Replicas) != 3 || slices.ContainsFunc(check.Replicas, func(h replica.Hash) bool { return h.Problem != "" || h.Hash != check.Replicas[0].Hash }) {
		t.Errorf("the check found %+v", check)
	}
}
