package replica_test

import (
	"slices"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// idleRouter returns a write connection to a replica, once that has taken it.
func (s *testShard) idleRouter(to *topology.Replica) *link.Conn {
	conn, err := link.Dial(s.t.Context(), to.Address, nil, link.Hello{Cluster: s.cluster.ID, Shard: to.Shard.Name, To: to.RaftID, Purpose: link.Writes})
	s.must(err)
	s.t.Cleanup(conn.Close)
	_, _, err = conn.Receive()
	s.must(err)
	return conn
}

// timeToMove has one router of 32 complain of the leader, and returns how long that takes to hand over.
func timeToMove(t *testing.T, complaint func(leader shardapi.Unreached) shardapi.Complaint) time.Duration {
	s := startShard(t, 1<<30)
	var complainer []*link.Conn
	for _, r := range s.replicas() {
		for range 31 {
			s.idleRouter(r)
		}
		complainer = append(complainer, s.idleRouter(r))
	}
	began := time.Now()
	s.await("a handover", func() bool {
		leader := s.leader()
		for i, r := range s.replicas() {
			if r != leader {
				complainer[i].Send(shardapi.FrameUnreached, complaint(shardapi.Only(leader.RaftID)).Append)
			}
		}
		return slices.ContainsFunc(s.replicas(), func(r *topology.Replica) bool {
			_, said := s.said.Load(r.ID + ": routers cannot reach it, or it cannot reach its ordering group")
			return said
		})
	})
	return time.Since(began)
}

func TestOneRouterAmongManyMovesTheLeaderOnlyByALastingComplaint(t *testing.T) {
	t.Parallel()
	took := timeToMove(t, func(leader shardapi.Unreached) shardapi.Complaint { return shardapi.Complaint{Unreached: leader} })
	if took < 1400*time.Millisecond {
		t.Errorf("the leader moved after %v, before TCP has sent a lost packet three more times", took)
	}
}

func TestOneRouterAmongManyMovesTheLeaderAtOnceIfItIsCutOff(t *testing.T) {
	t.Parallel()
	took := timeToMove(t, func(leader shardapi.Unreached) shardapi.Complaint {
		return shardapi.Complaint{Unreached: leader, Cut: leader}
	})
	if took >= 1400*time.Millisecond {
		t.Errorf("the leader moved only after %v, as for lost packets", took)
	}
}
