package proposer

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// playCalls plays a second of writes and reads, on their own schedules, against a bulk shard whose router and commits take no time.
func playCalls(t *testing.T, readEvery time.Duration, callsEach int) (entries int, longestRead time.Duration) {
	const step = 100 * time.Microsecond
	s := newRecallScene(t)
	s.p.policy, s.p.proposed, s.p.unapplied = topology.Bulk.Policy(), nil, 0
	var proposed *Batch
	for end := s.now + time.Second; s.now < end; s.now += step {
		received := new(Batch)
		received.Add(&s.router.Router, &shardapi.WriteRequest{Term: s.node.Term(), AppendBy: time.Hour, Tied: true, Stamp: s.router.recall})
		s.p.Enqueue(&s.router.Router, received, s.now)
		if began := s.now; s.now%readEvery == 0 {
			s.p.ReadAfterWrites(s.node, callsEach, s.now, func(bool) { longestRead = max(longestRead, s.now-began) })
		}
		if s.work(); proposed != nil {
			s.p.Committed([]*raftpb.Entry{{Index: &proposed.index, Term: &proposed.term}}, s.now)
			s.p.Applied(proposed)
			proposed = nil
		}
		s.p.Tick(s.node, s.now)
		s.hold(0)
		if due, _ := s.p.Due(s.node, Pressure{Behind: func() bool { return false }}, s.now); due {
			proposed, entries = s.p.Take(s.node, s.now), entries+1
			s.p.Propose(s.node, []byte("entry"), s.now)
		}
	}
	return entries, longestRead
}

func TestManyReadsAddNoEntries(t *testing.T) {
	gatherFor := topology.Bulk.Policy().GatherFor
	alone, _ := playCalls(t, time.Hour, 0)
	if entries, wait := playCalls(t, 300*time.Microsecond, 3); entries > alone+alone/10 || wait == 0 || wait > gatherFor+time.Millisecond {
		t.Errorf("there were %d entries, and %d without reads. A read took up to %v", entries, alone, wait)
	}
}

func TestALoneReaderDoesNotWaitForMore(t *testing.T) {
	if _, wait := playCalls(t, time.Millisecond, 1); wait == 0 || wait > 200*time.Microsecond {
		t.Errorf("a read took up to %v", wait)
	}
}
