package state

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

const awayTTL = 600

// endWhileAway ends a lease whose key is in a stripe that is away. It returns an error if the key exists at the revision of a later put.
func endWhileAway(t *testing.T, inForce version.Number, end func(*stripedShard)) error {
	s := newStripedShard(t, 2)
	s.version = inForce
	s.settle()
	s.grant(1, awayTTL, shardapi.OK)
	s.write(0, "key", 1)
	s.pass(2 * awayAfter)
	end(s)
	s.write(1, "later", 0)
	later := s.Stats().Revision
	s.settle()
	same(t, "the shard", s.contents(), "later[]")
	if _, kvs := s.stripes[0].page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("key"), Revision: later}); len(kvs) > 0 {
		return fmt.Errorf("the key exists at revision %d", later)
	}
	return nil
}

func revoking(atOnce int64) func(*stripedShard) {
	return func(s *stripedShard) {
		s.do(shardapi.OpLeaseRevoke, etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, 1), shardapi.AtOnceField, atOnce), shardapi.OK)
	}
}

func expiring(s *stripedShard) { s.pass(awayTTL * time.Second) }

func TestALeaseEndsAtOneRevisionInAStripeThatIsAway(t *testing.T) {
	same(t, "after a Revoke", endWhileAway(t, version.Newest, revoking(0)), nil)
	same(t, "after an expiry", endWhileAway(t, version.Newest, expiring), nil)
}

func TestInVersion10OnlyAMarkedRevokeHasOneRevisionInAStripeThatIsAway(t *testing.T) {
	same(t, "after a marked Revoke", endWhileAway(t, 10, revoking(1)), nil)
	if endWhileAway(t, 10, revoking(0)) == nil || endWhileAway(t, 10, expiring) == nil {
		t.Error("an end without the mark does not replay as it ran")
	}
}

func TestInVersion10ARevokeGivesNoRevisionToAnExceptedStripeThatIsAway(t *testing.T) {
	for excepted := range 2 {
		except := []byte{1 << excepted}
		left := endWhileAway(t, 10, func(s *stripedShard) {
			revoke := etcdwire.AppendInt(etcdwire.AppendInt(nil, 1, 1), shardapi.AtOnceField, 1)
			s.do(shardapi.OpLeaseRevoke, etcdwire.AppendBytes(revoke, shardapi.ExceptField, except), shardapi.OK)
		})
		same(t, "whether the first stripe's key is left", left != nil, excepted == 0)
	}
}

func TestTheOrderingGroupNamesOnlyAnEpochInWhichAStripeServes(t *testing.T) {
	s := newStripedShard(t, 2)
	expect := func(when string, want shardapi.Code, epoch uint64) {
		t.Helper()
		reply := s.Read(shardapi.OpStripeEpoch, shardapi.Report{Stripe: 1}.Append(nil), nil)
		if r := codec.NewReader(reply.Body); reply.Code != want || r.Uint() != epoch {
			t.Errorf("%s, it answers %+v", when, reply)
		}
	}
	expect("before any report", shardapi.StripeAway, 0)
	s.settle()
	s.pass(2 * awayAfter)
	expect("while the stripe is away", shardapi.OK, 0)
	s.recoverStripe(s.stripes[1], s.stripes[1].disk())
	s.settle()
	expect("after the stripe's recovery", shardapi.OK, 1)
	s.recoverOrder(s.disk())
	expect("after its own recovery", shardapi.StripeAway, 0)
	s.settle()
	expect("once the stripes have rejoined", shardapi.OK, 2)
}
