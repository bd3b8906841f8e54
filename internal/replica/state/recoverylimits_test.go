package state

import (
	"fmt"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *stripedShard) has(want string) error {
	if got := s.contents(); got != want {
		return fmt.Errorf("the shard has %s, want %s", got, want)
	}
	return nil
}

func TestDeletedKeysStayAwayAfterARecovery(t *testing.T) {
	grantAgain := func(s *stripedShard) {
		s.revoke(1)
		s.grant(1, 30, shardapi.OK)
	}
	for name, c := range map[string]struct {
		// play deletes the first stripe's key, which has lease 1. It may take a later disk for that stripe's survivor.
		play     func(s *stripedShard, survivor *[]byte)
		want     string
		orderToo bool // its survivor is from before play
		open     bool
	}{
		"a lease whose ID is granted again": {want: "[{1 30}]", play: func(s *stripedShard, _ *[]byte) { grantAgain(s) }},
		"held writes on both grants of an ID": {want: "second[{1 30}]", play: func(s *stripedShard, survivor *[]byte) {
			st := s.stripes[0]
			st.commit(putCommand("first", nil, 1))
			s.orderUnheard()
			s.revoke(1)
			st.commit(putCommand("refused", nil, 1))
			s.orderUnheard()
			s.grant(1, 30, shardapi.OK)
			st.commit(putCommand("second", nil, 1))
			*survivor = st.disk()
		}},
		"a held write that a seal refused": {want: "[{1 60}]", play: func(s *stripedShard, survivor *[]byte) {
			s.deleteAll()
			s.do(shardapi.OpLeaseSeal, shardapi.LeaseSeal{LeaseCopy: shardapi.LeaseCopy{ID: 1}}.Append(nil), shardapi.OK)
			s.stripes[0].commit(putCommand("refused", nil, 1))
			*survivor = s.stripes[0].disk()
		}},
		"a range delete before a page of others": {want: "[{1 60}]", play: func(s *stripedShard, _ *[]byte) {
			s.deleteAll()
			s.deleteElsewhere(2 * shardapi.PageBytes)
		}},
		"a range delete that outlasts one recovery": {want: "[{1 60}]", play: func(s *stripedShard, _ *[]byte) {
			s.deleteAll()
			s.settle()
			s.recoverStripe(s.stripes[0], s.stripes[0].disk())
		}},
		"a range delete before more than is kept": {want: "[{1 60}]", open: true, play: func(s *stripedShard, _ *[]byte) {
			s.deleteAll()
			s.deleteElsewhere(mostPastBytes + shardapi.PageBytes)
		}},
		"an ID whose end the ordering group has lost too": {want: "[{1 60}]", orderToo: true, open: true, play: func(s *stripedShard, _ *[]byte) {
			s.revoke(1)
			s.grant(1, 60, shardapi.OK)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStripedShard(t, 2)
			s.settle()
			s.grant(1, 60, shardapi.OK)
			s.write(0, "deleted", 1)
			old, oldOrder := s.stripes[0].disk(), s.disk()
			c.play(s, &old)
			s.settle()
			same(t, "before the loss", s.contents(), c.want)
			if s.recoverStripe(s.stripes[0], old); c.orderToo {
				s.recoverOrder(oldOrder)
			}
			if s.settle(); c.open {
				knownbug.Shows(t, "deleted keys come back after a stripe's recovery", s.has(c.want))
			} else if err := s.has(c.want); err != nil {
				t.Error(err)
			}
		})
	}
}

// The first stripe's survivor is away through play, and through an earlier recovery.
func TestARecoveryKeepsWhatAStripesAbsentReplicaLacks(t *testing.T) {
	for name, c := range map[string]struct {
		// play returns that survivor's disk.
		play func(s *stripedShard, st *loneStripe) []byte
		want string
		// The stripe's other replicas remember it, so the ordering group's survivor may have missed it.
		stripesKnow bool
	}{
		"a range delete": {want: "later[]", stripesKnow: true, play: func(s *stripedShard, st *loneStripe) []byte {
			s.write(0, "deleted", 0)
			s.deleteAll()
			st.commit(putCommand("later", nil, 0))
			return st.disk()
		}},
		"the end of an ID's first grant": {want: "[{1 30}]", play: func(s *stripedShard, st *loneStripe) []byte {
			s.grant(1, 60, shardapi.OK)
			s.write(0, "deleted", 1)
			s.revoke(1)
			s.grant(1, 30, shardapi.OK)
			return st.disk()
		}},
		"a grant that a held write needs": {want: "held[{1 60}]", stripesKnow: true, play: func(s *stripedShard, st *loneStripe) []byte {
			s.grant(1, 60, shardapi.OK)
			st.commit(putCommand("held", nil, 1))
			return st.disk()
		}},
		"a skip": {want: "[]", play: func(s *stripedShard, st *loneStripe) []byte {
			st.commit(putCommand("skipped", nil, 0))
			defer s.skipHeldWrites()
			return st.disk()
		}},
	} {
		for _, first := range []string{"stripe", "order", "order behind", "order from before"} {
			if first == "order from before" && !c.stripesKnow {
				continue
			}
			t.Run(name+"/"+first, func(t *testing.T) {
				s := newStripedShard(t, 2)
				s.settle()
				s.grant(2, 60, shardapi.OK)
				s.revoke(2)
				s.settle()
				st, before := s.stripes[0], s.disk()
				survivor := c.play(s, st)
				s.settle()
				behind := s.disk()
				s.settle()
				if order, ok := map[string][]byte{"order": s.disk(), "order behind": behind, "order from before": before}[first]; ok {
					s.recoverOrder(order)
				} else {
					s.recoverStripe(st, st.disk())
				}
				s.settle()
				same(t, "after the first recovery", s.contents(), c.want)
				s.recoverStripe(st, survivor)
				s.settle()
				same(t, "after the second", s.contents(), c.want)
			})
		}
	}
}

func TestAnExclusionTheSurvivorMissedIsLost(t *testing.T) {
	s := newStripedShard(t, 2)
	s.settle()
	old := s.disk()
	s.stripes[0].commit(putCommand("settled", nil, 0))
	s.excludeFirst()
	s.recoverOrder(old)
	s.endExclusion()
	knownbug.Shows(t, "recovering an ordering group from before a read runs a write that it settled", s.has("[]"))
}
