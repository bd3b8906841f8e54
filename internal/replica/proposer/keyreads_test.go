package proposer

import (
	"fmt"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A keyScene is a recallScene whose router never answers a recall.
type keyScene struct {
	*recallScene
	overtaking shardapi.Overtaking // the latest
	stamp      shardapi.Stamp      // of the latest read that was answered
}

func newKeyScene(t *testing.T) *keyScene {
	s := &keyScene{recallScene: newRecallScene(t)}
	s.router.Conn = s
	return s
}

func (s *keyScene) Queue(kind link.Kind, payload func([]byte) []byte) {
	s.router.Queue(kind, payload)
	if answer, _ := shardapi.ParseWriteAnswer(payload(nil)); kind == shardapi.FrameWriteAnswer && answer.Reply.Code == shardapi.Overtaken {
		s.overtaking, _ = shardapi.ParseOvertaking(answer.Reply.Body)
	}
}

func (*keyScene) Flush()       {}
func (*keyScene) HungUp() bool { return false }

// get reports whether a read of a key is answered with no time passing.
func (s *keyScene) get(key string) bool {
	before := s.reads
	s.p.ReadKeys(s.node, KeyRead{Keys: [][]byte{[]byte(key)}, Done: func(stamp KeyReadOutcome, _ bool) {
		s.reads, s.stamp = s.reads+1, stamp.Stamp
	}}, s.now)
	return s.answeredAfter(0) > before
}

// remove reports whether a client's delete was appended. If not, it reserves its keys for a second.
func (s *keyScene) remove(key, end string, stamp, redeems shardapi.Stamp) bool {
	received := new(Batch)
	received.Add(&s.router.Router, &shardapi.WriteRequest{
		Term: s.node.Term(), AppendBy: time.Hour, Tied: true, Stamp: stamp, Reservation: shardapi.Reservation{For: time.Second, Redeems: redeems},
	})
	received.NameKeys(&etcdwire.Request{Ops: []etcdwire.Op{{Kind: etcdwire.Delete, Key: []byte(key), End: []byte(end)}}})
	s.p.Enqueue(&s.router.Router, received, s.now)
	appended := s.p.Take(s.node, s.now).Len() == 1
	s.p.Propose(s.node, []byte("entry"), s.now)
	s.work()
	return appended
}

func TestAGetRecallsNobodyAndOvertakesOnlyItsKey(t *testing.T) {
	s := newKeyScene(t)
	if !s.get("a") || s.router.recall != 0 {
		t.Fatal("the get waited for a router")
	}
	if !s.remove("b", "", 0, 0) {
		t.Error("a write of another key was overtaken")
	}
	if s.remove("a", "", s.stamp-1, 0) {
		t.Error("a write from before the get followed it")
	}
	if !s.remove("a", "", s.stamp, 0) {
		t.Error("a write from after the get was overtaken")
	}
}

func TestAnOvertakenWriteHoldsOnlyTheGetsOfItsKeys(t *testing.T) {
	for name, end := range map[string]string{"one key": "", "a range": "b"} {
		s := newKeyScene(t)
		s.get("a")
		if s.remove("a", end, 0, 0) {
			t.Fatalf("%s: it was not overtaken", name)
		}
		if s.get("a") || !s.get("b") {
			t.Fatalf("%s: %d gets were answered, and not the first and the last", name, s.reads)
		}
		if !s.remove("a", end, s.overtaking.Stamp, s.overtaking.Stamp) {
			t.Errorf("%s: the next attempt was overtaken too", name)
		}
		if s.answeredAfter(0) != 3 {
			t.Errorf("%s: the get still waits", name)
		}
	}
}

func TestAWriteThatComesTooLateHasLostItsReservation(t *testing.T) {
	for name, end := range map[string]string{"one key": "", "a range": "b"} {
		s := newKeyScene(t)
		s.get("a")
		s.remove("a", end, 0, 0)
		s.get("a")
		if s.answeredAfter(time.Second) != 2 {
			t.Fatalf("%s: the get still waits", name)
		}
		if s.remove("a", end, s.overtaking.Stamp, s.overtaking.Stamp) {
			t.Errorf("%s: the write followed the get", name)
		}
	}
}

func TestARowOfReservationsHoldsAGetOnlySoLong(t *testing.T) {
	s := newKeyScene(t)
	s.get("a")
	s.remove("a", "b", 0, 0)
	s.get("a")
	for waited := time.Duration(0); waited < shardapi.LongestHold; waited += time.Second / 2 {
		s.remove("a", "b", 0, 0)
		s.answeredAfter(time.Second / 2)
	}
	if s.reads != 2 {
		t.Fatal("the get still waits")
	}
	if s.remove("a", "b", s.overtaking.Stamp, s.overtaking.Stamp) {
		t.Error("a write passed by a reservation that the get had broken")
	}
}

func TestAForgottenGetStillOvertakes(t *testing.T) {
	for name, forget := range map[string]func(*keyScene){
		"by age": func(s *keyScene) {
			s.answeredAfter(generationTime)
			s.answeredAfter(generationTime)
		},
		"by number": func(s *keyScene) {
			for i := range 2 * generationKeys {
				s.p.keyReads.marks.mark(hashOf(fmt.Append(nil, i)), s.p.Stamp(s.now))
			}
		},
	} {
		s := newKeyScene(t)
		s.get("a")
		forget(s)
		if marks := &s.p.keyReads.marks; marks.young.stamps.get(hashOf([]byte("a")))+marks.old.stamps.get(hashOf([]byte("a"))) != 0 {
			t.Errorf("%s: the mark is kept", name)
		}
		if s.remove("a", "", s.stamp-1, 0) {
			t.Errorf("%s: a write from before the get followed it", name)
		}
		if !s.remove("a", "", s.p.Stamp(s.now), 0) {
			t.Errorf("%s: a write with a beacon's stamp was overtaken", name)
		}
	}
}

func TestANewStripeTakesNoWriteFromBeforeTheSwitch(t *testing.T) {
	s := newKeyScene(t)
	s.p.Mirrors(true, s.now)
	beforeSwitch := s.p.Stamp(s.now)
	if s.p.Mirrors(false, s.now); s.remove("a", "", beforeSwitch, 0) {
		t.Error("a write followed the gets that the old stripe may have answered")
	}
	if s.p.Mirrors(false, s.now); !s.remove("a", "", s.overtaking.Stamp, s.overtaking.Stamp) {
		t.Error("its next attempt was overtaken too")
	}
}

func TestAGetWaitsOnlyForTheOpenWritesOfItsKey(t *testing.T) {
	s := newKeyScene(t)
	enqueue := func(key, end string) {
		received := new(Batch)
		received.Add(&s.router.Router, &shardapi.WriteRequest{Term: s.node.Term(), AppendBy: time.Hour, Tied: true, Stamp: s.p.Stamp(s.now)})
		received.NameKeys(&etcdwire.Request{Ops: []etcdwire.Op{{Kind: etcdwire.Delete, Key: []byte(key), End: []byte(end)}}})
		s.p.Enqueue(&s.router.Router, received, s.now)
	}
	run := func() {
		b := s.p.Take(s.node, s.now)
		s.p.Propose(s.node, []byte("entry"), s.now)
		s.work()
		s.p.Delivered(b, s.now)
	}
	other := "b"
	for hashOf([]byte(other))%keyBuckets == hashOf([]byte("a"))%keyBuckets {
		other += "b"
	}

	enqueue("a", "")
	if s.get(other) {
		t.Error("a get went on before any write of this reign had run")
	}
	run()
	enqueue("a", "")
	if !s.get(other) || s.get("a") {
		t.Error("beside a write of a, a get of another key waited, or one of a did not")
	}
	run()
	enqueue("x", "y")
	if s.get(other) {
		t.Error("a get passed a range delete")
	}
}
