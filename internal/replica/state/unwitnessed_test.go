package state

import (
	"testing"
)

// A read settles the write by raising the floor. Only the other stripe can tell a recovered ordering group of that.
func TestASettledWriteStaysOutUnlessEverySurvivorMissedTheRead(t *testing.T) {
	recoverShard := func(witnessed bool) string {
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
		return s.contents()
	}
	same(t, "the shard with a witness of the read", recoverShard(true), "acknowledged[]")
	same(t, "the shard with no witness", recoverShard(false), "acknowledged settled[]")
}
