package state

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
)

func newestStripedShard(t *testing.T, stripes int) *stripedShard {
	s := newStripedShard(t, stripes)
	s.version = version.Newest
	for _, st := range s.stripes {
		st.version = version.Newest
	}
	s.elect()
	s.settle()
	return s
}

// lockBesideASurvivor returns the disk of a replica that holds the holder's key, and dies before it hears its revision.
func (s *stripedShard) lockBesideASurvivor() []byte {
	s.stripes[0].commit(putCommand("holder", nil, 0))
	survivor := s.stripes[0].disk()
	s.report(s.stripes[0])
	s.write(1, "waiter", 0)
	s.settle()
	return survivor
}

func (s *stripedShard) holderIsFirst() error {
	created := func(stripe int, key string) int64 {
		_, kvs := s.stripes[stripe].page(shardapi.OpRange, &pb.RangeRequest{Key: []byte(key)})
		if len(kvs) != 1 {
			s.Fatalf("%s is gone", key)
		}
		return kvs[0].CreateRevision
	}
	if holder, waiter := created(0, "holder"), created(1, "waiter"); holder > waiter {
		return fmt.Errorf("the holder's key is from revision %d, and the waiter's from %d", holder, waiter)
	}
	return nil
}

// The lost replicas have logged the holder's revision, and have run on for longer than a trail reaches.
func TestARecoveredStripeKeepsTheOrderOfALocksKeys(t *testing.T) {
	for _, later := range []int{0, mostTrailBytes / 4} {
		s := newestStripedShard(t, 2)
		survivor := s.lockBesideASurvivor()
		for range later {
			s.write(0, "lost", 0)
		}
		if size := len(s.disk()); size > mostTrailBytes*9/8 {
			t.Errorf("the ordering group's snapshot has %d bytes", size)
		}
		s.restore(s.disk())
		s.recoverStripe(s.stripes[0], survivor)
		s.settle()
		if err := s.holderIsFirst(); err != nil {
			t.Errorf("after %d more writes, %v", later, err)
		}
	}
}

func TestALocksKeysKeepTheirOrderIfTheOrderingGroupIsRecoveredToo(t *testing.T) {
	s := newestStripedShard(t, 2)
	survivor := s.lockBesideASurvivor()
	s.recoverStripe(s.stripes[0], survivor)
	s.recoverOrder(s.disk())
	s.settle()
	if err := s.holderIsFirst(); err != nil {
		t.Error(err)
	}
}

// The ordering group's survivor gave a revision to one key in an entry that never committed. The next leader gave it to another.
func TestARevisionThatNoStripeVouchesForIsNotKept(t *testing.T) {
	s := newestStripedShard(t, 2)
	s.write(1, "before", 0)
	s.settle()
	s.stripes[0].commit(putCommand("held", nil, 0))
	survivor, unused := s.stripes[0].disk(), s.Stats().Revision+1
	r := s.stripes[0].report()
	s.do(shardapi.OpReport, r.Append(nil), shardapi.OK)
	s.recoverStripe(s.stripes[0], survivor)
	s.recoverOrder(s.disk())
	s.settle()
	if _, kvs := s.stripes[0].page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("held")}); len(kvs) != 1 || kvs[0].ModRevision <= unused {
		t.Errorf("the stripe has %v, and clients may have seen revision %d on another write", kvs, unused)
	}
}

func TestATrailEndsOnceEveryReplicaHasIt(t *testing.T) {
	s := newestStripedShard(t, 2)
	s.lockBesideASurvivor()
	r := s.stripes[0].report()
	r.Everywhere = r.Logged
	s.do(shardapi.OpReport, r.Append(nil), shardapi.OK)
	same(t, "its bytes", len(s.ordering.ledgers[0].trail), 0)
}

func TestATrailLeavesOutALongRangeDelete(t *testing.T) {
	s := newestStripedShard(t, 1)
	s.deleteElsewhere(shardapi.PageBytes)
	if size := len(s.ordering.ledgers[0].trail); size > mostTrailBytes {
		t.Errorf("it has %d bytes", size)
	}
}
