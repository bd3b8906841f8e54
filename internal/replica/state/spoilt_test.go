package state

import (
	"io"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAValueThatIsSpoiltInMemoryNeverLeavesTheStore(t *testing.T) {
	key := []byte("key")
	for name, use := range map[string]func(*shard){
		"a range":    func(s *shard) { s.page(shardapi.OpRange, &pb.RangeRequest{Key: key}) },
		"a watch":    func(s *shard) { s.events(2) },
		"a snapshot": func(s *shard) { _, _ = s.Snapshot().WriteTo(io.Discard) },
		"prev_kv":    func(s *shard) { s.do(shardapi.OpPut, encode(&pb.PutRequest{Key: key, PrevKv: true}), shardapi.OK) },
		"a kept one": func(s *shard) { s.do(shardapi.OpPut, encode(&pb.PutRequest{Key: key, IgnoreValue: true}), shardapi.OK) },
	} {
		t.Run(name, func(t *testing.T) { expectStop(t, spoilValue, use) })
	}
}

// expectStop has a store in which "key" has had two values, the second at revision 3 and with lease 1.
func expectStop(t *testing.T, spoil, use func(*shard)) {
	s := *newShard(t)
	s.Store = New() // which is never closed, since the panic may leave it locked
	s.grant(1, 60, shardapi.OK)
	s.put("key", []byte("old"), 0)
	s.put("key", []byte("right"), 1)
	spoil(&s)
	defer func() {
		if why, _ := recover().(string); !strings.Contains(why, "spoilt in memory") {
			t.Errorf("the store did not stop for it: %q", why)
		}
	}()
	use(&s)
}

func spoilValue(s *shard)    { s.db.Latest([]byte("key")).Value()[2] ^= 4 }
func spoilKey(s *shard)      { s.db.Latest([]byte("key")).Key()[0] ^= 4 }
func spoilRevision(s *shard) { s.db.Latest([]byte("key")).Mod ^= 4 }

func spoilDeadline(s *shard) {
	slot, _ := s.leases.byID.tree.Min()
	slot.whole.deadline ^= 1 << 40
}

func TestWhatIsSpoiltInMemoryDecidesNoAnswer(t *testing.T) {
	key := []byte("key")
	get := func(r *pb.RangeRequest) func(*shard) { return func(s *shard) { s.page(shardapi.OpRange, r) } }
	do := func(op shardapi.Op, body []byte) func(*shard) { return func(s *shard) { s.do(op, body, shardapi.OK) } }
	read := func(op shardapi.Op, body []byte) func(*shard) {
		return func(s *shard) { s.expect(s.Read(op, body, nil), shardapi.OK) }
	}
	compare := func(target pb.Compare_CompareTarget) func(*shard) {
		return do(shardapi.OpTxn, encode(&pb.TxnRequest{Compare: []*pb.Compare{{Key: key, Target: target}}}))
	}
	watch := shardapi.ChangesRequest{From: 3, Ranges: []shardapi.KeyRange{{Start: key, End: []byte("kez")}}}
	for name, test := range map[string]struct{ spoil, use func(*shard) }{
		"a comparison of the value":    {spoilValue, compare(pb.Compare_VALUE)},
		"a comparison of the revision": {spoilRevision, compare(pb.Compare_MOD)},
		"keys sorted by value":         {spoilValue, get(&pb.RangeRequest{Key: key, RangeEnd: []byte("z"), KeysOnly: true, SortTarget: pb.RangeRequest_VALUE})},
		"a get that would miss":        {spoilKey, get(&pb.RangeRequest{Key: key})},
		"a get that would be stale":    {spoilRevision, get(&pb.RangeRequest{Key: key})},
		"a watch that would miss":      {spoilKey, read(shardapi.OpChanges, watch.Append(nil))},
		"the next version's lineage":   {spoilRevision, do(shardapi.OpPut, encode(&pb.PutRequest{Key: key}))},
		"a lease's keys":               {spoilKey, read(shardapi.OpLeaseTimeToLive, encode(&pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}))},
		"a lease's end":                {spoilKey, do(shardapi.OpLeaseRevoke, encode(&pb.LeaseRevokeRequest{ID: 1}))},
		"a lease's time":               {spoilDeadline, read(shardapi.OpLeaseTimeToLive, encode(&pb.LeaseTimeToLiveRequest{ID: 1}))},
	} {
		t.Run(name, func(t *testing.T) { expectStop(t, test.spoil, test.use) })
	}
}

func TestASessionThatIsSpoiltInMemoryDecidesNoAnswer(t *testing.T) {
	const id = 7
	send := func(s *shard, seq, floor uint64) {
		c := putCommand("k", nil, 0)
		c.Session, c.Seq, c.Floor = id, seq, floor
		s.apply(c)
	}
	for part, spoil := range map[string]func(*session){
		"a lower number":  func(s *session) { s.outcomes[0].seq ^= 4 },
		"a higher number": func(s *session) { s.outcomes[0].seq ^= 8 },
		"a revision":      func(s *session) { s.outcomes[0].revision ^= 1 },
		"the floor":       func(s *session) { s.floor ^= 8 },
	} {
		for name, use := range map[string]func(*shard){
			"a repeated write":         func(s *shard) { send(s, 6, 1) },
			"one that lifts the floor": func(s *shard) { send(s, 6, 6) },
			"a snapshot":               func(s *shard) { _, _ = s.Snapshot().WriteTo(io.Discard) },
		} {
			t.Run(part+"/"+name, func(t *testing.T) {
				expectStop(t, func(s *shard) {
					s.apply(shardapi.Command{Session: id, Op: shardapi.OpOpenSession})
					send(s, 6, 1)
					spoil(s.sessions.byID[id])
				}, use)
			})
		}
	}
}

func TestADictionaryThatIsSpoiltInMemoryNeverLeavesTheStore(t *testing.T) {
	spoil := func(s *shard) {
		s.addDictionary(1)
		stored := s.Dictionaries()[0].Bytes()
		stored[len(stored)-1] ^= 4
	}
	for name, use := range map[string]func(*shard){
		"a snapshot": func(s *shard) { _, _ = s.Snapshot().WriteTo(io.Discard) },
		"a router":   func(s *shard) { s.Read(shardapi.OpDictionaries, nil, nil) },
	} {
		t.Run(name, func(t *testing.T) { expectStop(t, spoil, use) })
	}
}
