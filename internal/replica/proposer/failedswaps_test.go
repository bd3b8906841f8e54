package proposer

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A swapScene is a keyScene in which a swap of the key "a" is under way.
type swapScene struct {
	*keyScene
	batch *Batch
	ended *FailedSwap
}

const swapTakes = 100 * time.Millisecond

func (s *swapScene) sendSwap() {
	key := []byte("a")
	body, _ := proto.Marshal(&pb.TxnRequest{ // it is well formed
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}},
	})
	s.router.Reread = func(swap *FailedSwap) { s.ended = swap }
	received := &Batch{SettlesFailedSwaps: true}
	received.Add(&s.router.Router, &shardapi.WriteRequest{
		Term: s.node.Term(), AppendBy: time.Hour, Tied: true, Stamp: s.p.Stamp(s.now), Command: shardapi.Command{Op: shardapi.OpTxn, Body: body},
	})
	s.p.Enqueue(&s.router.Router, received, s.now)
	s.batch = s.p.Take(s.node, s.now)
	s.p.Propose(s.node, []byte("entry"), s.now)
}

func (s *swapScene) failSwap() {
	s.answeredAfter(swapTakes)
	s.batch.Answer(0, shardapi.Reply{})
	s.p.Delivered(s.batch, s.now)
	s.answeredAfter(0)
}

func TestAFailedSwapOvertakesOnlyWritesFromBeforeItArrived(t *testing.T) {
	s := &swapScene{keyScene: newKeyScene(t)}
	before := s.p.Stamp(s.now)
	s.sendSwap()
	after := s.p.Stamp(s.now)
	if s.failSwap(); s.ended == nil || !s.ended.settled {
		t.Fatal("the swap was not settled at once")
	}
	if !s.remove("b", "", before, 0) || !s.remove("a", "", after, 0) || s.remove("a", "", before, 0) {
		t.Error("it must overtake the earlier write of its key, and no other")
	}
}

func TestAFailedSwapWaitsBrieflyAndOnlyForAnOlderReservation(t *testing.T) {
	for _, c := range []struct{ older, redeemed, settled bool }{{false, false, true}, {true, true, true}, {true, false, false}} {
		s := &swapScene{keyScene: newKeyScene(t)}
		if s.get("a"); c.older {
			s.remove("a", "", 0, 0)
		}
		if s.sendSwap(); !c.older {
			s.remove("a", "", 0, 0)
		}
		if s.failSwap(); (s.ended == nil) != c.older {
			t.Errorf("%+v: it has ended: %v", c, s.ended != nil)
		}
		if c.redeemed && !s.remove("a", "", s.overtaking.Stamp, s.overtaking.Stamp) {
			t.Errorf("%+v: the reserved write was overtaken again", c)
		}
		if s.p.keyReads.open.ran < s.p.keyReads.open.taken { // that write runs
			if s.answeredAfter(2 * swapTakes); s.ended != nil {
				t.Errorf("%+v: it did not wait for the write behind it", c)
			}
			s.p.Delivered(s.p.proposed[len(s.p.proposed)-1], s.now)
		}
		if s.answeredAfter(2 * swapTakes); s.ended == nil || s.ended.settled != c.settled {
			t.Errorf("%+v: it ended as %+v", c, s.ended)
		}
	}
}
