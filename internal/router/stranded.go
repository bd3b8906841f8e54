package router

import (
	"sync"
	"time"
)

// strandedBytes is what a note of one lease counts against its connection's memory.
const strandedBytes = 64

// strandedLeases are those of one stream that have a part in a shard with no leader. Their keep-alives get no answer, so clientv3
// repeats each twice a second. That many writes in the home would hold up the stream's other leases until they expired.
type strandedLeases struct {
	memory *streamCharges

	mu       sync.Mutex
	byHolder map[*shard]map[int64]time.Time // when each should next be renewed in the shards that are up
}

func (s *shard) isDown() bool { return s.client.View().LeaderlessFor > partsPatience }

// note is for a lease that its home has just renewed.
func (s *strandedLeases) note(holder *shard, id int64, ttl time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byHolder[holder] == nil {
		s.byHolder[holder] = map[int64]time.Time{}
	}
	if _, noted := s.byHolder[holder][id]; noted || s.memory.take(strandedBytes) {
		s.byHolder[holder][id] = time.Now().Add(ttl / 3)
	}
}

// isRepeat reports whether a keep-alive could not succeed, and is not needed yet.
func (s *strandedLeases) isRepeat(id int64) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for holder, leases := range s.byHolder {
		if !holder.isDown() {
			s.memory.giveBack(strandedBytes * len(leases))
			delete(s.byHolder, holder)
		} else if time.Now().Before(leases[id]) {
			return true
		}
	}
	return false
}
