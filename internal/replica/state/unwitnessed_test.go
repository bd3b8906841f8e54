package state

import (
	"errors"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A read settles the write by raising the floor. Only the other stripe can tell a recovered ordering group of that.
func TestASettledWriteStaysOutThoughEverySurvivorMissedTheRead(t *testing.T) {
	recoverShard := func(witnessed bool) error {
		s := newPermittedShard(t, 2)
		order, st, witness := s.disk(), s.stripes[0], s.stripes[1]
		st.commit(putCommand("acknowledged", nil, 0))
		s.orderUnheard()
		st.commit(putCommand("settled", nil, 0))
		survivor := witness.disk()
		s.raiseFloor()
		if s.settle(witness); witnessed {
			survivor = witness.disk()
		}
		s.recoverStripe(witness, survivor)
		s.recoverOrder(order)
		s.raiseFloor() // as a new leader does
		s.settle()
		if s.contents() == "acknowledged settled[]" {
			return errors.New("the settled write has run")
		}
		same(t, "the shard", s.contents(), "acknowledged[]")
		return nil
	}
	if err := recoverShard(true); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, "a recovery runs a stripe's settled write if every group's survivor missed the read", recoverShard(false))
}
