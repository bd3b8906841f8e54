package proposer

import (
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// send reports whether a client's write with that stamp was queued.
func (s *recallScene) send(op shardapi.Op, stamp shardapi.Stamp) bool {
	received, overtaken := new(Batch), s.router.overtaken
	received.Add(&s.router.Router, &shardapi.WriteRequest{
		Term: s.node.Term(), AppendBy: 2 * s.now, Tied: true, Stamp: stamp, Command: shardapi.Command{Op: op},
	})
	s.p.Enqueue(&s.router.Router, received, s.now)
	return s.router.overtaken == overtaken
}

func (s *recallScene) readRevokes() { s.p.ReadAfterRevokes(s.node, s.now, func(bool) { s.reads++ }) }

func (s *recallScene) propose() {
	s.p.Take(s.node, s.now)
	s.p.Propose(s.node, []byte("entry"), s.now)
}

// newSettledScene has had the read that settles the log of earlier reigns.
func newSettledScene(t *testing.T) *recallScene {
	s := newRecallScene(t)
	if s.readRevokes(); s.answeredAfter(0) != 0 || s.answeredAfter(leastSlack) != 1 {
		t.Fatal("a reign's first read did not wait as any other does")
	}
	s.reads = 0
	return s
}

func TestAReadOfRevokesWaitsForNoOtherWrite(t *testing.T) {
	s := newSettledScene(t)
	stamp := s.router.recall
	s.send(shardapi.OpPut, stamp)
	s.propose()
	s.read() // which waits for the router, and then for the log
	s.hold(0)
	s.send(shardapi.OpPut, s.router.recall)
	if s.readRevokes(); s.reads != 1 {
		t.Errorf("%d reads were answered, with one put queued and one not yet on disk", s.reads)
	}
	if !s.send(shardapi.OpPut, s.router.recall) {
		t.Error("it barred a put")
	}
}

func TestAReadOfRevokesBarsAnOlderOneAndThenWaitsForIt(t *testing.T) {
	s := newSettledScene(t)
	if s.readRevokes(); s.answeredAfter(0) != 1 || s.send(shardapi.OpLeaseRevoke, s.router.recall) {
		t.Fatal("a Revoke followed a read that its router had not heard of")
	}
	if s.readRevokes(); s.answeredAfter(0) != 1 || !s.send(shardapi.OpLeaseRevoke, s.router.stamp) {
		t.Fatal("the next read did not let the Revoke come again")
	}
	s.now += 2 * revokesWaitedFor
	if s.readRevokes(); s.answeredAfter(0) != 1 {
		t.Fatal("a read passed a Revoke that had been queued for long")
	}
	if s.propose(); s.answeredAfter(0) != 3 {
		t.Error("reads wait though the Revoke has run")
	}
}
