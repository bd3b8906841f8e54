package state

import (
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestKeysThatAreLeavingOutlastTheirLease(t *testing.T) {
	leaving := shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte("m"), End: []byte("n")}, Level: shardapi.Leaving}
	for name, lift := range map[string]func(*shard){
		"lifted": func(s *shard) { s.do(shardapi.OpFence, shardapi.Fence{Keys: leaving.Keys}.Append(nil), shardapi.OK) },
		"lapsed": func(s *shard) { s.pass(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t)
			s.grant(1, 5, shardapi.OK)
			s.put("moves", nil, 1)
			from := s.put("stays", nil, 1) + 1
			s.do(shardapi.OpStep, shardapi.Step{Op: shardapi.OpFence, Lapse: time.Minute, Body: leaving.Append(nil)}.Append(nil), shardapi.OK)
			s.pass(10 * time.Second)
			s.restore(s.disk())
			if events := s.events(from); len(events) != 1 || string(events[0].Kv.Key) != "stays" {
				t.Errorf("behind the fence, the lease's end gave %v", events)
			}
			s.expect(s.apply(putCommand("other", nil, 1))[0], shardapi.LeaseNotFound)
			lift(s)
			if _, kvs := s.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("moves")}); len(kvs) > 0 || len(s.events(from)) != 2 {
				t.Errorf("with no fence there is %v, after %v", kvs, s.events(from))
			}
		})
	}
}

func TestAKeyThatOutlastsItsLeaseJoinsNoOther(t *testing.T) {
	leaving := shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte("m"), End: []byte("n")}, Level: shardapi.Leaving}
	s := newShard(t)
	s.grant(1, 5, shardapi.OK)
	s.put("moves", nil, 1)
	s.do(shardapi.OpStep, shardapi.Step{Op: shardapi.OpFence, Lapse: time.Minute, Body: leaving.Append(nil)}.Append(nil), shardapi.OK)
	s.pass(10 * time.Second)
	s.grant(1, 600, shardapi.Fenced)
	s.do(shardapi.OpLeaseAdopt, shardapi.LeasePart{ID: 1, Number: 7}.Append(nil), shardapi.Fenced)
	s.grant(2, 600, shardapi.OK)
	s.pass(time.Minute)
	s.grant(1, 600, shardapi.OK)
	same(t, "keys", s.Stats().Keys, int64(0))
}

func TestALaterGrantTakesNoKeyThatOutlastsItsLease(t *testing.T) {
	leaving := shardapi.Fence{Keys: shardapi.KeyRange{Start: []byte("m"), End: []byte("n")}, Level: shardapi.Leaving}
	for name, grantAgain := range map[string]func(*shard){
		"here": func(s *shard) {
			s.do(shardapi.OpLeaseGrant, etcdwire.AppendInt(encode(&pb.LeaseGrantRequest{ID: 1, TTL: 600}), shardapi.FactsField, 1), shardapi.OK)
		},
		"elsewhere": func(s *shard) { s.do(shardapi.OpPartRenew, s.makePart(1, 1, 0).Append(nil), shardapi.OK) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShard(t)
			s.grant(1, 5, shardapi.OK)
			s.put("moves", nil, 1)
			s.do(shardapi.OpFence, leaving.Append(nil), shardapi.OK)
			s.pass(10 * time.Second)
			grantAgain(s)
			s.put("stays", nil, 1)
			s.restore(s.disk())
			var listed pb.LeaseTimeToLiveResponse
			s.decode(s.Read(shardapi.OpLeaseTimeToLive, encode(&pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}), nil).Body, &listed)
			same(t, "its keys", listed.Keys, [][]byte{[]byte("stays")})
			s.do(shardapi.OpFence, shardapi.Fence{Keys: leaving.Keys}.Append(nil), shardapi.OK)
			if _, kvs := s.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}); len(kvs) != 1 || string(kvs[0].Key) != "stays" {
				t.Errorf("with no fence there is %v", kvs)
			}
		})
	}
}
