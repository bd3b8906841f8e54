package state

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A replica of the first stripe is away through a range delete and a recovery of the ordering group, and is then its stripe's survivor.
func TestARangeDeleteOutlastsChainedRecoveries(t *testing.T) {
	for name, c := range map[string]struct {
		// play follows the delete, and may take a later disk for the ordering group's survivor.
		play    func(s *stripedShard, away []byte, order *[]byte)
		refused bool
	}{
		"the ordering group lost it and a page of others": {refused: true, play: func(s *stripedShard, _ []byte, _ *[]byte) {
			s.deleteElsewhere(shardapi.PageBytes)
		}},
		"it lost only what the stripe still holds": {play: func(s *stripedShard, _ []byte, order *[]byte) {
			s.deleteElsewhere(shardapi.PageBytes)
			*order = s.disk()
			s.deleteElsewhere(shardapi.PageBytes / 2)
		}},
		"it lost the delete and its repeat": {play: func(s *stripedShard, away []byte, _ *[]byte) {
			s.recoverStripe(s.stripes[0], away)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStripedShard(t, 2)
			s.elect()
			s.settle()
			s.write(0, "deleted", 0)
			st := s.stripes[0]
			away, order := st.disk(), s.disk()
			s.deleteAll()
			s.settle()
			c.play(s, away, &order)
			s.settle()
			st.restore(st.disk())
			s.recoverOrder(order)
			s.settle()
			same(t, "before the last recovery", s.contents(), "[]")
			s.recoverStripe(st, away)
			same(t, "refusing", s.ForgottenDeletes()[0].Revision > st.Stats().Revision, c.refused)
			if s.settle(); !c.refused {
				same(t, "the shard", s.contents(), "[]")
			}
		})
	}
}

// The survivors of the ordering group and of the second stripe have missed the delete, and the first stripe has only its repeat.
// A third stripe can give it to the second. With none, recover must be able to tell.
func TestARepeatedRangeDeleteReachesAnotherStripeOrIsNoticed(t *testing.T) {
	for _, stripes := range []int{2, 3} {
		s := newStripedShard(t, stripes)
		s.elect()
		s.settle()
		s.write(0, "a", 0)
		s.write(1, "b", 0)
		first, second, order := s.stripes[0].disk(), s.stripes[1].disk(), s.disk()
		s.deleteAll()
		deleted := s.Stats().Revision
		s.settle()
		s.recoverStripe(s.stripes[0], first)
		s.settle()
		same(t, "the repeated delete", s.stripes[0].Progress().RepeatedDelete, deleted)
		s.stripes[0].restore(s.stripes[0].disk())
		same(t, "the same after a restart", s.stripes[0].Progress().RepeatedDelete, deleted)
		s.recoverStripe(s.stripes[1], second)
		s.recoverOrder(order)
		same(t, "missed", max(s.stripes[1].Stats().Revision, s.stripes[0].Progress().ForgottenDelete) < deleted, true)
		if s.settle(); stripes > 2 {
			same(t, "the third stripe's repeats", s.stripes[2].Progress().RepeatedDelete, int64(0))
			same(t, "the shard", s.contents(), "[]")
		}
	}
}
