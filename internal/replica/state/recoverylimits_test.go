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
