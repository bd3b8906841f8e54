package state

import (
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// The waiter's stripe has logged its revision, but no surviving disk has the holder's.
func TestALocksKeysKeepTheirOrderIfTheOrderingGroupsSurvivorMissedThem(t *testing.T) {
	recoverBoth := func(missed bool) error {
		s := newestStripedShard(t, 2)
		order := s.disk()
		survivor := s.lockBesideASurvivor()
		if !missed {
			order = s.disk()
		}
		s.recoverStripe(s.stripes[0], survivor)
		s.recoverOrder(order)
		s.settle()
		return s.holderIsFirst()
	}
	if err := recoverBoth(false); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "a write gets a later revision if the ordering group's survivor stopped before it", recoverBoth(true))
}

// Another replica of the stripe has missed the earlier writes, so the trail keeps their directives.
func TestALocksKeysKeepTheirOrderIfAnotherReplicaHadLongBeenBehind(t *testing.T) {
	recoverAfter := func(earlier int) error {
		s := newestStripedShard(t, 2)
		for range earlier {
			s.write(0, "earlier", 0)
		}
		survivor := s.lockBesideASurvivor()
		s.recoverStripe(s.stripes[0], survivor)
		s.settle()
		return s.holderIsFirst()
	}
	if err := recoverAfter(100); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "a write gets a later revision if its stripe's trail was full", recoverAfter(mostTrailBytes/4))
}
