package replica_test

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestARestingClientWakesForEachRequest(t *testing.T) {
	s := startShard(t, 1<<26)
	s.client.Close()
	s.restAfter = time.Millisecond
	s.connect()
	if view := s.client.View(); !view.Resting || view.Term != 0 {
		t.Fatalf("before its first use the client knows %+v", view)
	}
	rests := func() bool { view := s.client.View(); return view.Resting && view.LeaderlessFor == 0 }
	for version := range int64(3) {
		if reply := s.put("key", nil); reply.Code != shardapi.OK {
			t.Fatalf("a write got code %d", reply.Code)
		}
		s.await("a rest after the write", rests)
		if got := s.get("key").Kvs[0].Version; got != version+1 {
			t.Fatalf("%d writes made version %d", version+1, got)
		}
		s.await("a rest after the read", rests)
	}
}
