package state

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/testkit/knownbug"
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

func TestARevokeHasOneRevisionInAStripeThatIsAway(t *testing.T) {
	same(t, "after a Revoke", endWhileAway(t, version.Newest, revoking(1)), nil)
	if endWhileAway(t, version.Newest, revoking(0)) == nil {
		t.Error("a Revoke without the field, such as an earlier build's, does not replay as it ran")
	}
}

func TestARevokeBeforeFinalizeHasOneRevisionInAStripeThatIsAway(t *testing.T) {
	knownbug.Shows(t, "Until finalize, a revoked lease's keys can exist at a later write's revision", endWhileAway(t, version.Oldest, revoking(1)))
}

func TestAnExpiryHasOneRevisionInAStripeThatIsAway(t *testing.T) {
	expire := func(s *stripedShard) { s.pass(awayTTL * time.Second) }
	knownbug.Shows(t, "An expired lease's keys can exist at a later write's revision", endWhileAway(t, version.Newest, expire))
}
