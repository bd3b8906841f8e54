package state

import (
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestADirectiveThatAStripeHasFollowedIsNoLongerQueued(t *testing.T) {
	edition := shardapi.Edition{Stripes: 1}
	s := NewOrder(edition)
	defer s.Close()
	run := func(op shardapi.Op, body []byte) {
		same(t, "error", s.Apply(EncodeEntry(0, shardapi.Command{Op: op, Body: body}.Append(nil)), nil), nil)
	}
	for id := range int64(100) {
		run(shardapi.OpLeaseGrant, etcdwire.AppendInt(nil, 2, 1+id))
	}
	before := s.QueuedDirectives()
	run(shardapi.OpReport, shardapi.Report{Edition: edition, Done: 90}.Append(nil))
	if after := s.QueuedDirectives(); before < 100 || after < 10 || after > 20 {
		t.Errorf("%d were queued, and %d once the stripe had followed 90 and logged none", before, after)
	}
}
