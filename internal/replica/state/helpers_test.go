package state

import (
	"bytes"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A shard is a store with a clock that the test moves.
type shard struct {
	testing.TB
	*Store
	now   time.Duration
	ahead *DecodedEntry // if set, entries are parsed into it first
}

func newShard(tb testing.TB) *shard {
	s := &shard{TB: tb, Store: New()}
	tb.Cleanup(func() { s.Close() })
	return s
}

func encode(m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return b
}

func entryOf(now time.Duration, commands ...shardapi.Command) []byte {
	var b []byte
	for _, c := range commands {
		b = c.Append(b)
	}
	return EncodeEntry(now, b)
}

func (s *shard) apply(commands ...shardapi.Command) (replies []shardapi.Reply) {
	s.Helper()
	apply := s.Apply
	if s.ahead != nil {
		apply = s.applyAhead
	}
	err := apply(entryOf(s.now, commands...), func(i int, r shardapi.Reply) {
		if i != len(replies) || s.Stats().Revision < r.Revision {
			s.Errorf("reply %d came as number %d, or before its revision was published", len(replies), i)
		}
		r.Body, r.Work = append([]byte{}, r.Body...), 0 // the work is no part of the outcome
		replies = append(replies, r)
	})
	if err != nil {
		s.Fatal(err)
	}
	return replies
}

func (s *shard) applyAhead(entry []byte, answer func(int, shardapi.Reply)) error {
	if err := s.ahead.Decode(entry); err != nil {
		return err
	}
	s.ahead.ParseAll()
	return s.ApplyDecoded(s.ahead, answer)
}

// pass moves the clock, and applies empty entries until the store has nothing left to do.
func (s *shard) pass(d time.Duration) {
	s.now += d
	for s.apply(); s.Behind(); {
		s.apply()
	}
}

func (s *shard) expect(r shardapi.Reply, want shardapi.Code) shardapi.Reply {
	s.Helper()
	if r.Code != want {
		s.Fatalf("got code %d, want %d", r.Code, want)
	}
	return r
}

func (s *shard) do(op shardapi.Op, body []byte, want shardapi.Code) shardapi.Reply {
	s.Helper()
	return s.expect(s.apply(shardapi.Command{Op: op, Body: body})[0], want)
}

func (s *shard) decode(body []byte, m proto.Message) {
	s.Helper()
	if err := proto.Unmarshal(body, m); err != nil {
		s.Fatal(err)
	}
}

func putCommand(key string, value []byte, lease int64) shardapi.Command {
	return shardapi.Command{Op: shardapi.OpPut, Body: encode(&pb.PutRequest{Key: []byte(key), Value: value, Lease: lease})}
}

func (s *shard) put(key string, value []byte, lease int64) int64 {
	s.Helper()
	return s.expect(s.apply(putCommand(key, value, lease))[0], shardapi.OK).Revision
}

func (s *shard) grant(id, ttl int64, want shardapi.Code) {
	s.Helper()
	s.do(shardapi.OpLeaseGrant, encode(&pb.LeaseGrantRequest{ID: id, TTL: ttl}), want)
}

func (s *shard) compact(revision int64) {
	s.Helper()
	s.do(shardapi.OpCompact, encode(&pb.CompactionRequest{Revision: revision}), shardapi.OK)
}

func (s *shard) page(op shardapi.Op, request *pb.RangeRequest) (shardapi.Page, []*mvccpb.KeyValue) {
	s.Helper()
	page, err := shardapi.ParsePage(s.expect(s.Read(op, encode(request), nil), shardapi.OK).Body)
	if err != nil {
		s.Fatal(err)
	}
	var response pb.RangeResponse
	s.decode(page.KVs, &response)
	return page, response.Kvs
}

func allChanges(from int64) []byte {
	return shardapi.ChangesRequest{From: from, Ranges: []shardapi.KeyRange{{}}, PrevKV: true, MaxBytes: 1 << 30}.Append(nil)
}

func (s *shard) events(from int64) []*mvccpb.Event {
	s.Helper()
	changes, err := shardapi.ParseChanges(s.expect(s.Read(shardapi.OpChanges, allChanges(from), nil), shardapi.OK).Body)
	if err != nil {
		s.Fatal(err)
	}
	var response pb.WatchResponse
	s.decode(changes.Events, &response)
	return response.Events
}

func (s *shard) save(p *Snapshot) []byte {
	s.Helper()
	defer p.Close()
	var b bytes.Buffer
	if n, err := p.WriteTo(&b); err != nil || n != int64(b.Len()) {
		s.Fatalf("wrote %d of %d bytes: %v", n, b.Len(), err)
	}
	return b.Bytes()
}

func (s *shard) restore(snapshot []byte) {
	s.Helper()
	restored, err := Restore(bytes.NewReader(snapshot))
	if err != nil {
		s.Fatal(err)
	}
	s.Close()
	s.Store = restored
}
