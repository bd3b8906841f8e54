package state

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// savedWithLease returns a store that is an hour old. Its one key has a lease of 10 s, of which 4 are left.
func savedWithLease(t *testing.T) *Store {
	s := New()
	t.Cleanup(s.Close)
	s.clock = time.Hour
	s.leases.set(lease{id: 1, ttl: 10, deadline: s.clock + 4*time.Second})
	s.db.Write(&etcdwire.KeyValue{Key: []byte("key"), Create: 2, Mod: 2, Version: 1, Lease: 1})
	s.forgetHistory(2)
	return s
}

func TestARebuildLeavesOutAFreezeThatWouldLapse(t *testing.T) {
	source, result := savedWithLease(t), New()
	defer result.Close()
	guard := &source.moves.guard
	guard.Fences, guard.Run.LapsesAt, guard.frozenAt = []shardapi.Fence{{}}, source.clock+10*time.Second, source.clock
	source.clock += 5 * time.Second
	if err := NewRebuild(result).AddLeases(source, nil); err != nil {
		t.Fatal(err)
	}
	if l, _ := result.leases.get(1); result.moves.guard.frozen() || l.deadline != 4*time.Second {
		t.Errorf("it has the fences %v, and a lease with %v left of 4s", result.moves.guard.Fences, l.deadline)
	}
}

func TestARebuildKeepsWhatASearchForPartsNeeds(t *testing.T) {
	source, result := savedWithLease(t), New()
	defer result.Close()
	source.version = datesListings
	source.leases.jumpSerials(1)
	for n := range uint64(mostExpiredParts + 1) {
		source.leases.expired.add("home", expiredPart{id: int64(10 + n), number: 1 + n, listedAt: 1 + n})
	}
	if err := NewRebuild(result).AddLeases(source, nil); err != nil {
		t.Fatal(err)
	}
	lost, expired, forgot := result.leases.facts(1, 0).Lost, result.leases.facts(11, 0), result.leases.expired.forgot("home")
	if len(lost) != 1 || expired.Number != 2 || len(forgot) != 1 || forgot[0] != 1 {
		t.Errorf("it has the lost dates %v, the expired part %d, and the forgotten dates %v", lost, expired.Number, forgot)
	}
}

func TestAReplayKeepsALeaseThatMayHaveBeenRenewed(t *testing.T) {
	s := savedWithLease(t)
	if err := NewReplay([]*Store{s}).Finish(2, s.Moment(), Moment{Clock: s.clock + time.Minute}, nil); err != nil {
		t.Fatal(err)
	}
	if l, _ := s.leases.get(1); l.deadline-s.clock != 10*time.Second {
		t.Errorf("a lease of 10s, which lived at that revision, has %v left", l.deadline-s.clock)
	}
}

func TestAReplaySetsNoFenceThatCannotLapse(t *testing.T) {
	s := savedWithLease(t)
	frozen := s.Moment()
	frozen.Gates.Fences = []shardapi.Fence{{}}
	if err := NewReplay([]*Store{s}).Finish(2, frozen, frozen, nil); err != nil || s.moves.guard.frozen() {
		t.Errorf("a copy from after a freeze has its fence again (error %v)", err)
	}
}
