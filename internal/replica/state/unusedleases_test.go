package state

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func leasesNamedBy(commands []shardapi.Command) (ids []int64) {
	for _, c := range commands {
		if id := field(c.Body, 3); c.Op == shardapi.OpPut && id != 0 {
			ids = append(ids, id)
		}
	}
	return ids
}

// newForgetfulShard returns one whose stripes forget every lease that they may.
func newForgetfulShard(t *testing.T, stripes int) *stripedShard {
	s := newStripedShard(t, stripes)
	for _, st := range s.stripes {
		st.noter = &LeaseNoter{Stripes: stripes}
	}
	return s
}

func TestAnUnusedLeaseStaysInOneStripe(t *testing.T) {
	const leases int64 = 3000 // more than one step of a sweep
	s := newForgetfulShard(t, 4)
	s.settle()
	old := s.disk()
	for id := range leases {
		s.grant(1+id, 60, shardapi.OK)
	}
	held := func() (n int64) {
		s.settle()
		s.settle()
		for _, st := range s.stripes {
			n += st.Stats().Leases
		}
		return n
	}
	same(t, "leases in all stripes", held(), leases)
	for i := range s.stripes {
		s.write(i, "key", 7)
		same(t, "keys", s.stripes[i].Stats().Keys, int64(1))
	}
	same(t, "leases, once one is used everywhere", held(), leases+3)
	s.revoke(8)
	s.settle()
	s.recoverOrder(old)
	same(t, "leases in all stripes, after a recovery", held(), leases+2)
	same(t, "leases that the ordering group has learned", s.Stats().Leases, leases-1)
}

// Two shards take the same steps, and clients must not be able to tell which one forgets.
func TestForgettingLeasesChangesNoOutcome(t *testing.T) {
	const stripes = 3
	play := func(s *stripedShard, seed uint64) (seen []string) {
		random := rand.New(rand.NewPCG(seed, 0))
		s.elect()
		s.settle()
		for round := range 3 {
			lost := random.IntN(stripes + 2)
			var disk []byte
			for step, savedAt := 0, random.IntN(60); step < 60; step++ {
				st, id := s.stripes[random.IntN(stripes)], 1+random.Int64N(5)
				switch n := random.IntN(20); {
				case n < 3 && !s.leases.exists(id):
					s.grant(id, 60, shardapi.OK)
				case n == 3 && s.leases.exists(id):
					s.revoke(id)
				case n < 12:
					st.commit(putCommand(fmt.Sprint("k", st.stripe.number, []int{0, 100*round + step}[random.IntN(2)]), nil, id))
				case n < 18:
					s.report(st)
				case n == 18:
					st.restore(st.disk())
				case step%2 == 0:
					s.deleteAll()
				}
				if step == savedAt && lost < stripes {
					disk = s.stripes[lost].disk()
				} else if step == savedAt {
					disk = s.disk()
				}
			}
			if lost < stripes {
				s.recoverStripe(s.stripes[lost], disk)
			} else if s.settle(); lost == stripes {
				s.recoverOrder(disk)
			}
			s.settle()
			seen = append(seen, s.contents())
		}
		return seen
	}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			same(t, "contents", fmt.Sprint(play(newForgetfulShard(t, stripes), seed)), fmt.Sprint(play(newStripedShard(t, stripes), seed)))
		})
	}
}
