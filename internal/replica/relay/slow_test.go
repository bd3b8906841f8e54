package relay

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// flood sends an append every 10 ms, which a follower acknowledges after its own delay and its relay's.
// It returns how many went through each follower, with 0 for those that were sent twice, and how often that changed.
func flood(length time.Duration, delay map[uint64]time.Duration) (through map[uint64]int, changes int) {
	return floodOf(leastBytes, length, delay)
}

func floodOf(bytes int, length time.Duration, delay map[uint64]time.Duration) (through map[uint64]int, changes int) {
	type ack struct{ from, index uint64 }
	l, due, way := newLeader(2, 3), map[time.Duration][]ack{}, uint64(2)
	for through = map[uint64]int{}; l.now < length; l.now += 10 * ms {
		for _, a := range due[l.now] {
			l.Heard(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &a.from, Term: &l.term, Index: &a.index}, l.now)
		}
		var relay uint64
		for _, to := range l.followers {
			via := l.Route(appendTo(to, l.term, l.last, bytes), l.now, func(uint64) bool { return true })
			at := l.now + delay[to] + delay[via]
			due[at], relay = append(due[at], ack{to, l.last + 1}), max(relay, via)
		}
		if l.last++; relay != way {
			changes++
		}
		through[relay]++
		way = relay
	}
	return through, changes
}

func TestASlowFollowerLosesTheRelayThoughItKeepsAcknowledging(t *testing.T) {
	if through, _ := flood(20*time.Second, map[uint64]time.Duration{2: 60 * ms, 3: 10 * ms}); through[2] > 30 {
		t.Errorf("appends went through %v", through)
	}
}

func TestAQuickRelayKeepsTheRole(t *testing.T) {
	if through, changes := flood(20*time.Second, map[uint64]time.Duration{2: 10 * ms, 3: 60 * ms}); changes > 0 {
		t.Errorf("appends went through %v", through)
	}
}

func TestEquallySlowFollowersGoOnRelaying(t *testing.T) {
	if through, changes := flood(20*time.Second, map[uint64]time.Duration{2: 40 * ms, 3: 40 * ms}); through[0] > 100 || changes > 8 {
		t.Errorf("appends went through %v, with %d changes", through, changes)
	}
}

func TestTheLaterOfTwoSlowFollowersRelaysIfItIsAhead(t *testing.T) {
	if through, _ := flood(4*time.Second, map[uint64]time.Duration{2: 50 * ms, 3: 30 * ms}); through[0] > 30 {
		t.Errorf("appends went through %v", through)
	}
}

func TestARelayThatCarriesAFullFloodHasNoTrial(t *testing.T) {
	if through, changes := floodOf(ampleRate/50, 2*time.Second, map[uint64]time.Duration{2: 40 * ms, 3: 40 * ms}); changes > 0 {
		t.Errorf("appends went through %v", through)
	}
}

func TestTheRoleGoesToTheOnlyFollowerThatMayRelay(t *testing.T) {
	l := newLeader(2, 3)
	for _, only := range []uint64{2, 2, 3, 3, 3, 2, 2} {
		var relay uint64
		for range 2 { // a change takes one append
			relay = 0
			for _, to := range l.followers {
				relay = max(relay, l.Route(appendTo(to, l.term, l.last, leastBytes), l.now, func(id uint64) bool { return id == only }))
			}
			l.last++
		}
		if relay != only {
			t.Fatalf("append %d went through %d, not %d", l.last, relay, only)
		}
	}
}
