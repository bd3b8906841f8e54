package state

import (
	"errors"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/testkit/knownbug"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/version"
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

// compareCreate returns the code of a Txn that compares a key's create_revision, which must be the same for a write and a read.
func (s *shard) compareCreate(key string, revision int64) shardapi.Code {
	s.Helper()
	compare := &pb.Compare{Key: []byte(key), Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}}
	inner := &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: []*pb.Compare{compare}}}}
	code := s.Read(shardapi.OpReadTxn, encode(inner.GetRequestTxn()), nil).Code
	s.do(shardapi.OpTxn, encode(&pb.TxnRequest{Success: []*pb.RequestOp{inner}}), code)
	return code
}

// withUnsureCreate recovers a shard whose log ends with an update of "sure" and the create of "unsure".
func withUnsureCreate(t *testing.T, v version.Number) (s *shard, sure, unsure int64) {
	s = newShard(t)
	s.version = v
	sure = s.put("sure", nil, 0)
	s.put("sure", nil, 0)
	unsure = s.put("unsure", nil, 0)
	s.do(shardapi.OpNewEpoch, codec.AppendInt(codec.AppendBool(codec.AppendUint(nil, 1), true), sure), shardapi.OK)
	return s, sure, unsure
}

func TestABoundAtAnUnsureCreateRevisionIsRefusedWhileItsKeyLives(t *testing.T) {
	s, sure, unsure := withUnsureCreate(t, keepsUnsureCreates)
	expect := func(key string, result pb.Compare_CompareResult, revision int64, want bool) {
		t.Helper()
		compare := &pb.Compare{Key: []byte(key), Result: result, Target: pb.Compare_CREATE, TargetUnion: &pb.Compare_CreateRevision{CreateRevision: revision}}
		body := encode(&pb.TxnRequest{Compare: []*pb.Compare{compare}})
		var request etcdwire.Request
		same(t, "the error", request.Parse(shardapi.OpTxn, body), nil)
		refused := [...]bool{s.Read(shardapi.OpReadTxn, body, nil).Code == shardapi.Compacted, s.BoundsUnsureCreate(&request)}
		same(t, fmt.Sprint("whether a read and a write are refused for ", compare), refused, [...]bool{want, want})
	}
	expect("unsure", pb.Compare_GREATER, unsure-1, true)
	expect("unsure", pb.Compare_LESS, unsure+1, true)
	expect("unsure", pb.Compare_GREATER, unsure-2, true)
	expect("unsure", pb.Compare_LESS, unsure+1000, true)
	expect("unsure", pb.Compare_GREATER, 0, false)
	expect("unsure", pb.Compare_LESS, 1, false)
	expect("sure", pb.Compare_LESS, unsure+1, false)
	expect("sure", pb.Compare_LESS, sure+1, false)
	s.do(shardapi.OpDeleteRange, etcdwire.AppendBytes(nil, 1, []byte("unsure")), shardapi.OK)
	expect("unsure", pb.Compare_LESS, unsure+1, false)
}

// The next leader may have renewed the lease. Its survivor's log is the same as if the expiry had been committed.
func TestARecoveryEndsNoLeaseByAnExpiryThatIsUnsure(t *testing.T) {
	s := newShard(t)
	s.version = version.Newest
	s.grant(1, 10, shardapi.OK)
	sure := s.put("lock", nil, 1)
	s.pass(10 * time.Second)
	s.do(shardapi.OpNewEpoch, codec.AppendInt(codec.AppendBool(codec.AppendUint(nil, 1), true), sure), shardapi.OK)
	var early error
	if s.Stats().Keys == 0 {
		same(t, "the deletes in doubt", fmt.Sprintf("%s", s.Unsure().Deleted), "[lock]")
		early = errors.New("the lease's key is gone")
	}
	knownbug.Shows(t, "recover can end a lease early, by a deposed leader's expiry", early)
}

func TestACompareWithAnUnsureCreateRevisionIsRefusedWhileItsKeyLives(t *testing.T) {
	s, sure, unsure := withUnsureCreate(t, keepsUnsureCreates)
	s.put("unsure", nil, 0)
	s.do(shardapi.OpNewEpoch, codec.AppendInt(codec.AppendBool(codec.AppendUint(nil, 2), true), s.Stats().Revision), shardapi.OK)
	s.restore(s.disk())
	same(t, "the unsure key", s.compareCreate("unsure", unsure), shardapi.Compacted)
	same(t, "whether it exists", s.compareCreate("unsure", 0), shardapi.OK)
	same(t, "a key that was only updated", s.compareCreate("sure", sure), shardapi.OK)
	s.do(shardapi.OpDeleteRange, etcdwire.AppendBytes(nil, 1, []byte("unsure")), shardapi.OK)
	same(t, "once it is deleted", s.compareCreate("unsure", unsure), shardapi.OK)
	s.put("unsure", nil, 0)
	same(t, "once it is created anew", s.compareCreate("unsure", unsure), shardapi.OK)

	s, _, unsure = withUnsureCreate(t, keepsUnsureCreates-1)
	same(t, "in an earlier version's log", s.compareCreate("unsure", unsure), shardapi.OK)
}
