package state

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAListOfManyLeasesIsPricedBeforeItBegins(t *testing.T) {
	const leases = 10_000
	s := newShard(t)
	for id := range int64(leases) {
		s.grant(id+1, 60, shardapi.OK)
	}
	steps := 0
	reply := s.ReadFor(Asker{MostWork: CheapReadWork, GoesOn: func() bool { steps++; return true }}, shardapi.OpLeaseLeases, nil, nil)
	if reply.Code != shardapi.Underpriced || reply.Work < leases*visitWork || steps > 0 {
		t.Errorf("after %d steps it got the code %d and the price %d", steps, reply.Code, reply.Work)
	}
}
