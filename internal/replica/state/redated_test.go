package state

import (
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// withWaitersLease has a lease from before the recovery. The Lock and Election services refuse it if it is unrenewable, whatever its key's place.
func withWaitersLease(t *testing.T) *stripedShard {
	s := newestStripedShard(t, 2)
	s.grant(1, 60, shardapi.OK)
	s.settle()
	return s
}

func (s *stripedShard) expectWaiterToLose(keepsOrder bool) {
	s.Helper()
	if err := s.holderIsFirst(); !keepsOrder {
		knownbug.Shows(s, "after a striped recovery, clientv3's own election can let a waiter win", err)
	} else if err != nil {
		s.Error(err)
	}
	same(s, "whether the waiter's lease is unrenewable", s.facts(shardapi.LeasePart{ID: 1}).Unrenewable, true)
}

// The waiter's stripe has logged its revision, but no surviving disk has the holder's.
func TestNoWaiterWinsIfTheOrderingGroupsSurvivorMissedALocksKeys(t *testing.T) {
	for _, missed := range []bool{false, true} {
		s := withWaitersLease(t)
		order := s.disk()
		survivor := s.lockBesideASurvivor()
		if !missed {
			order = s.disk()
		}
		s.recoverStripe(s.stripes[0], survivor)
		s.recoverOrder(order)
		s.settle()
		s.expectWaiterToLose(!missed)
	}
}

// Another replica of the stripe has missed the earlier writes, so the trail keeps their directives.
func TestNoWaiterWinsIfAnotherReplicaHadLongBeenBehind(t *testing.T) {
	for earlier, keepsOrder := range map[int]bool{100: true, mostTrailBytes / 4: false} {
		s := withWaitersLease(t)
		for range earlier {
			s.write(0, "earlier", 0)
		}
		s.recoverStripe(s.stripes[0], s.lockBesideASurvivor())
		s.settle()
		s.expectWaiterToLose(keepsOrder)
	}
}
