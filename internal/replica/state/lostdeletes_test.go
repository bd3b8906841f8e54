package state

import (
	"bytes"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAStripeThatWasBehindGetsItsRangeDeletesAgain(t *testing.T) {
	for name, c := range map[string]struct {
		// play returns the disk of the first stripe's survivor.
		play func(s *stripedShard, st *loneStripe) []byte
		want string
	}{
		"keys that it had": {want: "other[]", play: func(s *stripedShard, st *loneStripe) []byte {
			s.write(0, "ran", 0)
			old := st.disk()
			s.deleteAll()
			s.write(1, "other", 0)
			return old
		}},
		"writes that it held from before and after": {want: "later[]", play: func(s *stripedShard, st *loneStripe) []byte {
			st.commit(putCommand("earlier", nil, 0))
			s.do(shardapi.OpReport, st.Progress().Append(nil), shardapi.OK)
			s.deleteAll()
			st.commit(putCommand("later", nil, 0))
			return st.disk()
		}},
		"a delete that it had followed": {want: "later[]", play: func(s *stripedShard, st *loneStripe) []byte {
			s.write(0, "earlier", 0)
			s.deleteAll()
			s.write(0, "later", 0)
			return st.disk()
		}},
		"a second loss of the same delete": {want: "[]", play: func(s *stripedShard, st *loneStripe) []byte {
			s.write(0, "ran", 0)
			old := st.disk()
			s.deleteAll()
			s.settle()
			s.recoverStripe(st, old)
			return old
		}},
	} {
		for losers, orderToo := range map[string]bool{"the stripe": false, "the ordering group too": true} {
			t.Run(name+"/"+losers, func(t *testing.T) {
				s := newStripedShard(t, 2)
				s.settle()
				survivor := c.play(s, s.stripes[0])
				s.settle()
				if s.recoverStripe(s.stripes[0], survivor); orderToo {
					s.recoverOrder(s.disk())
				}
				s.settle()
				if got := s.contents(); got != c.want {
					t.Errorf("the shard has %s, want %s", got, c.want)
				}
			})
		}
	}
}

// deleteElsewhere makes range deletes of about so many bytes, which match no key.
func (s *stripedShard) deleteElsewhere(size int) {
	for range size / (shardapi.PageBytes / 2) {
		s.do(shardapi.OpDeleteAcross, encode(&pb.DeleteRangeRequest{Key: bytes.Repeat([]byte("x"), shardapi.PageBytes/2-100), RangeEnd: []byte("y")}), shardapi.OK)
		for _, st := range s.stripes {
			s.report(st)
			st.commit()
		}
	}
	s.settle()
}

func TestAnOrderingGroupKeepsOnlyAPageOfWhatEveryReplicaHas(t *testing.T) {
	s := newStripedShard(t, 1)
	s.settle()
	s.deleteElsewhere(mostPastBytes + shardapi.PageBytes)
	if size := len(s.disk()); size > mostPastBytes+shardapi.PageBytes/8 {
		t.Errorf("while a replica is away, its snapshot has %d bytes", size)
	}
	r := s.stripes[0].Progress().Report
	r.Everywhere = r.Logged
	s.do(shardapi.OpReport, r.Append(nil), shardapi.OK)
	if size := len(s.disk()); size > shardapi.PageBytes*9/8 {
		t.Errorf("its snapshot has %d bytes", size)
	}
}

// The ordering group's survivor and the first stripe's have both missed the delete, and the second stripe has only its snapshot.
func TestARangeDeleteThatOnlyAnotherStripeHoldsKeepsItsPlace(t *testing.T) {
	s := newStripedShard(t, 2)
	s.write(0, "ran", 0)
	s.settle()
	st, oldOrder := s.stripes[0], s.disk()
	st.commit(putCommand("earlier", nil, 0))
	s.orderUnheard()
	s.deleteAll()
	st.commit(putCommand("later", nil, 0))
	old := st.disk()
	s.settle()
	s.stripes[1].restore(s.stripes[1].disk())
	s.recoverStripe(st, old)
	s.recoverOrder(oldOrder)
	s.settle()
	same(t, "the shard", s.contents(), "later[]")
}

// A replica that replays them must end up like one that loads that build's snapshot.
func TestAnEarlierBuildsRangeDeletesAreNotKept(t *testing.T) {
	s := newStripedShard(t, 1)
	s.do(shardapi.OpReport, shardapi.Report{Unclaimed: true}.Append(nil), shardapi.OK)
	s.deleteAll()
	s.settle()
	same(t, "deletes", len(s.ordering.ledgers[0].deletes), 0)
	same(t, "the stripe's deletes", len(s.stripes[0].Progress().deletes), 0)
}
