package state

import (
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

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
		refused  bool // a group says that it has forgotten what that survivor needs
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
			s.do(shardapi.OpLeaseSeal, formerSeal(shardapi.LeasePart{ID: 1}), shardapi.OK)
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
		"a range delete before more than is kept": {want: "[{1 60}]", refused: true, play: func(s *stripedShard, _ *[]byte) {
			s.deleteAll()
			s.deleteElsewhere(mostPastBytes + shardapi.PageBytes)
		}},
		"an ID whose end the ordering group has lost too": {want: "[{1 60}]", orderToo: true, play: func(s *stripedShard, _ *[]byte) {
			s.revoke(1)
			s.grant(1, 60, shardapi.OK)
		}},
		"a copy whose end the ordering group has lost too": {want: "[{1 0}]", orderToo: true, play: func(s *stripedShard, _ *[]byte) {
			s.revoke(1)
			s.do(shardapi.OpLeaseAdopt, shardapi.LeasePart{ID: 1, Number: 9}.Append(nil), shardapi.OK)
		}},
		"a held write on a grant that the ordering group has lost": {want: "second[{1 30}]", orderToo: true, play: func(s *stripedShard, survivor *[]byte) {
			grantAgain(s)
			s.stripes[0].commit(putCommand("second", nil, 1))
			*survivor = s.stripes[0].disk()
		}},
		"a range delete that only lost replicas and a stripe's older page had": {want: "[{1 60}]", orderToo: true, refused: true, play: func(s *stripedShard, _ *[]byte) {
			s.deleteAll()
			s.deleteElsewhere(2 * shardapi.PageBytes)
		}},
		"an end before more than is kept": {want: "[{1 30}]", play: func(s *stripedShard, _ *[]byte) {
			grantAgain(s)
			s.grant(2, 60, shardapi.OK)
			s.revoke(2)
			s.settle()
			s.ordering.ledgers[0].leaseChanges.forget(s.ordering.ledgers[0].issued, 0)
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
			forgotten, witness := s.ForgottenDeletes()[0].Revision, s.stripes[1]
			if witness.restore(witness.disk()); c.orderToo {
				forgotten = witness.Progress().ForgottenDelete
			}
			same(t, "refusing", forgotten > s.stripes[0].Stats().Revision, c.refused)
			if s.settle(); !c.refused {
				same(t, "the shard", s.contents(), c.want)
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
				s := newPermittedShard(t, 2)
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

// The ordering group's survivor is from before play, so only the second stripe has heard of any exclusion.
func TestAnExclusionThatTheSurvivorMissedIsWitnessed(t *testing.T) {
	for name, c := range map[string]struct {
		play func(s *stripedShard, st *loneStripe)
		want string
	}{
		"the stripe is still away": {want: "acknowledged[]", play: func(*stripedShard, *loneStripe) {}},
		"it has a write from during the exclusion": {want: "acknowledged[]", play: func(_ *stripedShard, st *loneStripe) {
			st.commit(putCommand("settled too", nil, 0))
		}},
		"it was excluded again before it had logged the skip": {want: "acknowledged[]", play: func(s *stripedShard, st *loneStripe) {
			restarted := st.disk()
			s.skipHeldWrites()
			st.restore(restarted)
			s.excludeFirst()
		}},
		"it has returned and written": {want: "acknowledged later[]", play: func(s *stripedShard, st *loneStripe) {
			s.endExclusion()
			st.commit(putCommand("later", nil, 0))
			restarted := st.disk()
			s.report(st)
			st.restore(restarted)
		}},
		"a write of a later epoch has run": {want: "acknowledged later[]", play: func(s *stripedShard, st *loneStripe) {
			old := st.disk()
			s.endExclusion()
			s.recoverStripe(st, old)
			st.commit(putCommand("later", nil, 0))
			restarted := st.disk()
			s.report(st)
			same(s.TB, "before the loss", s.contents(), "acknowledged later[]")
			st.restore(restarted)
		}},
		"a range delete has its place after the skip": {want: "[]", play: func(s *stripedShard, st *loneStripe) {
			old := st.disk()
			s.endExclusion()
			s.do(shardapi.OpDeleteAcross, encode(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}), shardapi.OK)
			s.settle()
			s.recoverStripe(st, old)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFormerShard(t, 2)
			s.settle()
			old, st, witness := s.disk(), s.stripes[0], s.stripes[1]
			st.commit(putCommand("acknowledged", nil, 0))
			s.orderUnheard()
			st.commit(putCommand("settled", nil, 0))
			s.excludeFirst()
			c.play(s, st)
			s.settle(witness)
			witness.restore(witness.disk())
			s.recoverOrder(old)
			s.endExclusion()
			same(t, "the shard", s.contents(), c.want)
		})
	}
}

// Gets go on during a recovery, and the ordering group does not yet know which entries have run.
func TestNoStripeIsExcludedBeforeAllHaveRejoined(t *testing.T) {
	s := newFormerShard(t, 2)
	s.settle()
	old, st := s.disk(), s.stripes[0]
	st.commit(putCommand("acknowledged", nil, 0))
	restarted := st.disk()
	s.report(st)
	st.restore(restarted)
	s.recoverOrder(old)
	s.pass(2 * awayAfter)
	for range 2 {
		s.apply(shardapi.Command{Op: shardapi.OpExclude, Body: shardapi.Exclusion{Begun: true}.Append(nil)})
	}
	s.endExclusion()
	same(t, "the shard", s.contents(), "acknowledged[]")
}

func TestARejoiningStripeIsNotToldOfEveryLeaseThatCameAndWent(t *testing.T) {
	s := newStripedShard(t, 1)
	s.settle()
	st := s.stripes[0]
	st.commit(putCommand("held", nil, 0))
	old := st.disk()
	s.settle()
	for i := range int64(1000) {
		s.grant(1+i%500, 60, shardapi.OK)
		s.revoke(1 + i%500)
	}
	s.grant(1, 60, shardapi.OK)
	s.settle()
	s.recoverStripe(st, old)
	st.commit()
	if s.report(st); len(s.ordering.ledgers[0].queue) > 10 {
		t.Errorf("it is given %d directives", len(s.ordering.ledgers[0].queue))
	}
	s.settle()
	same(t, "the shard", s.contents(), "held[{1 60}]")
}

// A replica that replays them must end up like one that loads that build's snapshot.
func TestAnEarlierBuildsCommandsDateNoLeaseAndCallNoWitness(t *testing.T) {
	s := newStripedShard(t, 2)
	s.do(shardapi.OpReport, shardapi.Report{Undated: true}.Append(nil), shardapi.OK)
	s.grant(1, 60, shardapi.OK)
	same(t, "the date", s.leases.told()[0].Granted, int64(0))
	s.pass(2 * awayAfter)
	issued := s.ordering.ledgers[1].issued
	s.do(shardapi.OpExclude, shardapi.Exclusion{Unwitnessed: true}.Append(nil), shardapi.StripeAway)
	same(t, "directives", s.ordering.ledgers[1].issued, issued)
}
