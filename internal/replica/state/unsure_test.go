package state

import (
	"fmt"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A lock's clients remember their keys' create_revisions. A waiter looks for older keys, and a leader resigns by comparing its own.
func TestARecoveryKeepsThePlacesInALock(t *testing.T) {
	s := newShard(t)
	s.version = redatesUnsure
	sure := s.put("k", nil, 0)
	holder, waiter := s.put("lock/b", nil, 0), s.put("lock/a", nil, 0)
	s.do(shardapi.OpNewEpoch, codec.AppendInt(codec.AppendBool(codec.AppendUint(nil, 1), true), sure), shardapi.OK)

	_, ahead := s.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("lock/"), RangeEnd: []byte("lock0"), MaxCreateRevision: waiter - 1})
	if len(ahead) != 1 {
		t.Fatalf("the waiter finds %v ahead of it", ahead)
	}
	same(t, "the holder's create_revision", ahead[0].CreateRevision, holder)
	same(t, "its mod_revision is of the new epoch", ahead[0].ModRevision > 1<<epochShift, true)
}

func TestARecoveryNamesTheKeysWhoseDeletesItIsUnsureOf(t *testing.T) {
	s := newShard(t)
	s.version = redatesUnsure
	remove := func(key string) {
		s.put(key, nil, 0)
		s.do(shardapi.OpDeleteRange, etcdwire.AppendBytes(nil, 1, []byte(key)), shardapi.OK)
	}
	remove("surely gone")
	sure := s.Stats().Revision
	remove("gone")
	remove("back")
	s.put("back", nil, 0)
	s.do(shardapi.OpNewEpoch, codec.AppendInt(codec.AppendBool(codec.AppendUint(nil, 1), true), sure), shardapi.OK)
	last := s.Stats().Revision
	same(t, "what is unsure", fmt.Sprint(s.Unsure()), fmt.Sprint(Unsure{Epoch: 1, First: last, Last: last, Deletes: 1, Deleted: [][]byte{[]byte("gone")}}))
}
