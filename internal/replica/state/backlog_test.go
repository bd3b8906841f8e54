package state

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAStripeAsksForNoEntryWhileOneWaitsForItsRevisions(t *testing.T) {
	s := newStripedShard(t, 1)
	st := s.stripes[0]
	st.behind.Store(true)
	if !st.Behind() {
		t.Error("a stripe with chores asks for no entry")
	}
	if st.commit(); st.Behind() {
		t.Error("it asks for another, which cannot run either")
	}
}

func TestLongRangeDeletesDoNotPileUp(t *testing.T) {
	s := newStripedShard(t, 2)
	s.settle()
	bound := bytes.Repeat([]byte("k"), 500<<10)
	for deletes := 0; !s.Backlogged(); deletes++ {
		if deletes > 8 {
			t.Fatal("the ordering group takes any number")
		}
		s.do(shardapi.OpDeleteAcross, encode(&pb.DeleteRangeRequest{Key: bound, RangeEnd: append(bound, 'z')}), shardapi.OK)
	}
	for _, st := range s.stripes {
		for s.report(st); st.Behind(); s.report(st) {
			st.commit()
			st.restore(st.disk())
		}
	}
	if s.Backlogged() {
		t.Error("the stripes do not ask for the entries that would log their directives")
	}
}

func TestASurvivorHoldsAllThatADirectiveProves(t *testing.T) {
	s := newStripedShard(t, 1)
	leader, survivor := s.stripes[0], NewStripe(shardapi.Edition{}, 0)
	defer survivor.Close()
	var log []*raftpb.Entry
	for i := range uint64(5) {
		data := leader.Progress().Wrap(entryOf(time.Second, putCommand(fmt.Sprint(i), make([]byte, 1<<20), 0)), 0, 1, shardapi.Permit{})
		log = append(log, &raftpb.Entry{Index: new(i + 1), Term: new(uint64(1)), Data: data})
		if err := leader.Hold(i+1, 1, data, nobodyWaits); err != nil {
			t.Fatal(err)
		}
	}
	d, err := shardapi.ParseDirectives(s.apply(shardapi.Command{Op: shardapi.OpReport, Body: leader.Progress().Append(nil)})[0].Body)
	if err == nil {
		err = survivor.HoldOrdered(d, func(lo, hi, maxBytes uint64) ([]*raftpb.Entry, error) {
			return log[lo-1 : min(hi-1, lo-1+max(maxBytes>>20, 1))], nil
		}, nobodyWaits)
	}
	if held := survivor.Progress().Held.Index; err != nil || held != 5 {
		t.Errorf("it holds %d of 5 entries: %v", held, err)
	}
}
