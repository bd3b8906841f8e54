package state

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func (s *shard) loadBatch(want shardapi.Code, leases []shardapi.LoadedLease, kvs ...etcdwire.KeyValue) {
	s.Helper()
	batch := shardapi.Load{Leases: leases}
	for _, kv := range kvs {
		batch.KVs = kv.Append(batch.KVs, 2)
	}
	s.do(shardapi.OpLoad, batch.Append(nil), want)
}

func TestLoadKeepsRevisionsAndServesNobodyUntilItEnds(t *testing.T) {
	s := newShard(t)
	a := etcdwire.KeyValue{Key: []byte("a"), Value: []byte("x"), Create: 70, Mod: 900, Version: 5, Lease: 3}
	b := etcdwire.KeyValue{Key: []byte("b"), Create: 1, Mod: 1, Version: 1}
	c := etcdwire.KeyValue{Key: []byte("c"), Create: 8, Mod: 9, Version: 2}
	all := &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}
	s.loadBatch(shardapi.Fenced, nil, b)
	s.do(shardapi.OpBeginLoad, []byte("one"), shardapi.OK)
	s.do(shardapi.OpBeginLoad, []byte("another"), shardapi.NotEmpty)
	s.loadBatch(shardapi.LeaseNotFound, nil, b, a)
	same(t, "keys after a refused batch", s.Stats().Keys, int64(0))
	s.loadBatch(shardapi.OK, []shardapi.LoadedLease{{ID: 3, TTL: 60}}, a, c)
	s.pass(time.Hour)
	s.restore(s.save(s.Snapshot()))
	s.loadBatch(shardapi.OK, []shardapi.LoadedLease{{ID: 3, TTL: 60, Remaining: 10 * time.Second}}, b, etcdwire.KeyValue{Key: c.Key})

	s.expect(s.apply(putCommand("k", nil, 0))[0], shardapi.Fenced)
	s.grant(9, 10, shardapi.Fenced)
	s.expect(s.Read(shardapi.OpRange, encode(all), nil), shardapi.Fenced)
	s.expect(s.Read(shardapi.OpChanges, allChanges(1), nil), shardapi.Fenced)
	loaded, _ := s.page(shardapi.OpMoveRange, all)
	same(t, "loaded", loaded.KVs, b.Append(a.Append(nil, 2), 2))

	same(t, "revision", s.do(shardapi.OpEndLoad, codec.AppendInt(nil, 500), shardapi.OK).Revision, int64(900))
	s.do(shardapi.OpBeginLoad, []byte("one"), shardapi.OK)
	s.loadBatch(shardapi.Fenced, nil, c)
	s.pass(9 * time.Second)
	s.restore(s.save(s.Snapshot()))
	served, _ := s.page(shardapi.OpRange, all)
	same(t, "served", served.KVs, loaded.KVs)
	swap := encode(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: b.Key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: b.Mod}}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: b.Key}}}},
	})
	s.do(shardapi.OpTxn, swap, shardapi.OK)
	s.pass(time.Second)
	events := s.events(900)
	same(t, "a swap, and then expiry",
		[]int64{int64(len(events)), events[0].Kv.ModRevision, events[0].Kv.Version, events[0].PrevKv.ModRevision, events[1].PrevKv.ModRevision},
		[]int64{2, 901, 2, 1, 900})
	s.do(shardapi.OpBeginLoad, []byte("another"), shardapi.NotEmpty)
}

func TestFences(t *testing.T) {
	s := newShard(t)
	fence := func(start, end string, level shardapi.FenceLevel) {
		s.do(shardapi.OpFence, shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte(start), End: []byte(end)}, Level: level}.Append(nil), shardapi.OK)
	}
	remove := func(key, end string, want shardapi.Code) {
		t.Helper()
		s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)}), want)
	}
	get := encode(&pb.RangeRequest{Key: []byte("b")})
	s.grant(1, 2, shardapi.OK)
	s.put("z", nil, 1)
	fence("b", "d", shardapi.NoWrites)
	s.restore(s.save(s.Snapshot()))
	s.expect(s.apply(putCommand("b", nil, 0))[0], shardapi.Fenced)
	remove("a", "b\x00", shardapi.Fenced)
	remove("a", "\x00", shardapi.Fenced)
	remove("a", "b", shardapi.OK)
	remove("d", "e", shardapi.OK)
	s.expect(s.Read(shardapi.OpRange, get, nil), shardapi.OK)
	fence("b", "d", shardapi.NoAccess)
	s.expect(s.Read(shardapi.OpRange, get, nil), shardapi.Fenced)
	fence("b", "d", shardapi.Open)
	s.put("b", nil, 0)

	fence("", "", shardapi.NoWrites)
	s.do(shardapi.OpLeaseRevoke, encode(&pb.LeaseRevokeRequest{ID: 1}), shardapi.Fenced)
	s.pass(time.Minute)
	same(t, "keys behind a fence around all", s.Stats().Keys, int64(2))
	fence("", "", shardapi.Open)
	same(t, "keys once it is lifted", s.Stats().Keys, int64(1))
}
