package state

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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

// The writer waits for each step, and a lease costs as much to look at as several keys.
func TestAListOfManyLeasesLetsTheWriterInOften(t *testing.T) {
	const leases, mostInOneStep = 10_000, 300
	s := newShard(t)
	for id := range int64(leases) {
		s.grant(id+1, 60, shardapi.OK)
	}
	steps := 0
	reply := s.ReadFor(Asker{GoesOn: func() bool { steps++; return true }}, shardapi.OpLeaseLeases, nil, nil)
	var listed pb.LeaseLeasesResponse
	if s.decode(reply.Body, &listed); len(listed.Leases) != leases || steps < leases/mostInOneStep {
		t.Errorf("it listed %d leases in %d steps", len(listed.Leases), steps)
	}
}
