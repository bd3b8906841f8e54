package state

import (
	"slices"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func newPermittedShard(t *testing.T, stripes int) *stripedShard {
	s := newStripedShard(t, stripes)
	s.raiseFloor()
	s.settle()
	return s
}

// raiseFloor voids all permits so far, and gives later writes a new one.
func (s *stripedShard) raiseFloor() {
	s.Helper()
	floor := shardapi.Permit{Epoch: s.Stats().Epoch, Term: s.term, Stamp: s.stripes[0].permit.Stamp + 1}
	s.do(shardapi.OpRaiseFloor, floor.Append(nil), shardapi.OK)
	s.restore(s.disk())
	for _, st := range s.stripes {
		st.permit = floor
	}
}

func TestOnlyEntriesBelowTheFloorAreSkipped(t *testing.T) {
	s := newPermittedShard(t, 1)
	st := s.stripes[0]
	void := st.permit
	st.commit(putCommand("a", nil, 0))
	s.orderUnheard()
	s.raiseFloor()
	for i, permit := range []shardapi.Permit{st.permit, void, void, st.permit, void} {
		st.permit = permit
		st.commit(putCommand(string(rune('b'+i)), nil, 0))
	}
	st.restore(st.disk())
	d, err := shardapi.ParseDirectives(s.do(shardapi.OpReport, st.report().Append(nil), shardapi.OK).Body)
	same(t, "error", err, nil)
	var answers []shardapi.Code
	same(t, "error", st.Learn(d, func(uint64) (func(int, shardapi.Reply), func()) {
		return func(_ int, r shardapi.Reply) { answers = append(answers, r.Code) }, func() {}
	}), nil)
	if want := []shardapi.Code{shardapi.OK, shardapi.OK, shardapi.Resend, shardapi.Resend, shardapi.OK, shardapi.Resend}; !slices.Equal(answers, want) {
		t.Errorf("the writes were answered %v, want %v", answers, want)
	}
	same(t, "the shard", s.contents(), "a b e[]")
}

func TestAStripeIsNotReadUntilItsLogHasTheFloor(t *testing.T) {
	s := newPermittedShard(t, 1)
	st := s.stripes[0]
	readable := func() bool {
		f, err := shardapi.ParseFrontier(s.Read(shardapi.OpFrontier, nil, nil).Body)
		return err == nil && f.Terms[0] != 0
	}
	same(t, "readable at first", readable(), true)
	s.raiseFloor()
	s.report(st)
	st.restore(st.disk())
	same(t, "readable, once it has heard", readable(), false)
	same(t, "owing an entry", st.Progress().FloorKept > st.Progress().Logged && st.Behind(), true)
	s.settle()
	same(t, "readable, once it has logged that", readable(), true)
}

// The first stripe holds a write that has its revision, and one that a floor rules out. Only the second stripe is sure to have heard of that floor.
func TestAFloorOutlastsRecoveries(t *testing.T) {
	for name, c := range map[string]struct {
		play func(s *stripedShard, st *loneStripe)
		want string
	}{
		"the stripe is still away": {want: "acknowledged[]", play: func(*stripedShard, *loneStripe) {}},
		"it has been away for many floors": {want: "acknowledged[]", play: func(s *stripedShard, st *loneStripe) {
			for range 2 * mostFloors {
				st.commit(putCommand("settled too", nil, 0))
				s.raiseFloor()
				s.settle(s.stripes[1])
			}
		}},
		"it has returned and written, and logged nothing of that": {want: "acknowledged later[]", play: func(s *stripedShard, st *loneStripe) {
			st.commit(putCommand("later", nil, 0))
			restarted := st.disk()
			s.report(st)
			s.raiseFloor()
			st.restore(restarted)
		}},
		"a write of a later epoch has run": {want: "acknowledged later[]", play: func(s *stripedShard, st *loneStripe) {
			old := st.disk()
			s.settle()
			s.recoverStripe(st, old)
			st.commit(putCommand("later", nil, 0))
			restarted := st.disk()
			s.report(st)
			same(s.TB, "before the loss", s.contents(), "acknowledged later[]")
			st.restore(restarted)
		}},
		"a range delete has its place after the skip": {want: "[]", play: func(s *stripedShard, st *loneStripe) {
			old := st.disk()
			s.settle()
			s.do(shardapi.OpDeleteAcross, encode(&pb.DeleteRangeRequest{Key: []byte("a"), RangeEnd: []byte("b")}), shardapi.OK)
			s.settle()
			s.recoverStripe(st, old)
		}},
	} {
		for _, lost := range []string{"the stripe", "the ordering group", "the ordering group and its floors"} {
			t.Run(name+"/"+lost, func(t *testing.T) {
				s := newPermittedShard(t, 2)
				old, st, witness := s.disk(), s.stripes[0], s.stripes[1]
				st.commit(putCommand("acknowledged", nil, 0))
				s.orderUnheard()
				st.commit(putCommand("settled", nil, 0))
				s.raiseFloor()
				c.play(s, st)
				s.settle(witness)
				switch witness.restore(witness.disk()); lost {
				case "the stripe":
					s.recoverStripe(st, st.disk())
				case "the ordering group":
					s.recoverOrder(s.disk())
				default:
					s.recoverOrder(old)
				}
				s.raiseFloor() // as a new leader does
				s.settle()
				same(t, "the shard", s.contents(), c.want)
			})
		}
	}
}
