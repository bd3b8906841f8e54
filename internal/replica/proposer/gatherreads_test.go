package proposer

import (
	"math/rand/v2"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// playCalls plays a second of writes and reads, on their own schedules, against a bulk shard whose router and commits take no time.
func playCalls(t *testing.T, readEvery time.Duration, callsEach int) (entries int, longestRead time.Duration) {
	return playReads(t, func(now time.Duration) int {
		if now%readEvery == 0 {
			return callsEach
		}
		return 0
	})
}

func playReads(t *testing.T, callsAt func(now time.Duration) int) (entries int, longestRead time.Duration) {
	return newRecallScene(t).playReads(callsAt)
}

func (s *recallScene) playReads(callsAt func(now time.Duration) int) (entries int, longestRead time.Duration) {
	const step = 100 * time.Microsecond
	s.p.policy, s.p.proposed, s.p.unapplied = topology.Bulk.Policy(), nil, 0
	var proposed *Batch
	for end := s.now + time.Second; s.now < end; s.now += step {
		received := new(Batch)
		received.Add(&s.router.Router, &shardapi.WriteRequest{Term: s.node.Term(), AppendBy: time.Hour, Tied: true, Stamp: s.router.recall})
		s.p.Enqueue(&s.router.Router, received, s.now)
		began, calls := s.now, callsAt(s.now)
		if calls > 0 {
			s.p.ReadAfterWrites(s.node, calls, s.now, func(bool) { longestRead = max(longestRead, s.now-began) })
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
	gatherFor := topology.Bulk.Policy().GatherFor + topology.Bulk.Policy().GatherLeisure
	alone, _ := playCalls(t, time.Hour, 0)
	if entries, wait := playCalls(t, 300*time.Microsecond, 3); entries > alone+alone/10 || wait == 0 || wait > gatherFor+time.Millisecond {
		t.Errorf("there were %d entries, and %d without reads. A read took up to %v", entries, alone, wait)
	}
}

// The first read after each round finds no other open. It is no lone reader, and must not end the batch.
func TestSingleReadsOnTheirOwnSchedulesAddNoEntries(t *testing.T) {
	alone, _ := playCalls(t, time.Hour, 0)
	random := rand.New(rand.NewPCG(1, 1))
	entries, _ := playReads(t, func(time.Duration) (calls int) { // 2,000 a second
		for range 4 {
			if random.IntN(20) == 0 {
				calls++
			}
		}
		return calls
	})
	if entries > alone+alone/5 {
		t.Errorf("there were %d entries, and %d without reads", entries, alone)
	}
}

func TestALoneReaderDoesNotWaitForMore(t *testing.T) {
	if _, wait := playCalls(t, time.Millisecond, 1); wait == 0 || wait > 200*time.Microsecond {
		t.Errorf("a read took up to %v", wait)
	}
}
