package state

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestSessionRunsEachNumberOnce(t *testing.T) {
	s := newShard(t)
	send := func(seq, floor uint64, want shardapi.Code) int64 {
		t.Helper()
		c := putCommand("k", nil, 0)
		c.Session, c.Seq, c.Floor = 7, 1<<40+seq, 1<<40+floor
		return s.expect(s.apply(c)[0], want).Revision
	}
	send(1, 1, shardapi.NoSession)
	s.apply(shardapi.Command{Session: 7, Op: shardapi.OpOpenSession})
	same(t, "out of order", []int64{send(3, 1, shardapi.OK), send(1, 1, shardapi.OK), send(3, 1, shardapi.OK)}, []int64{2, 3, 2})
	send(4, 3, shardapi.OK)
	send(2, 1, shardapi.Unknown)
	s.compact(4)
	s.pass(sessionIdleLimit - time.Second)
	same(t, "a plain put needs no history", send(3, 3, shardapi.OK), int64(2))
	s.pass(sessionIdleLimit)
	send(3, 3, shardapi.NoSession)
	same(t, "revision", s.Stats().Revision, int64(4))
}

func TestSessionsAreBounded(t *testing.T) {
	s := newShard(t)
	var opens []shardapi.Command
	for id := range uint64(maxSessions + 2) {
		opens = append(opens, shardapi.Command{Session: id + 1, Op: shardapi.OpOpenSession})
	}
	s.apply(opens...)
	same(t, "sessions", []any{len(s.sessions.byID), s.sessions.byID[2] == nil, s.sessions.byID[3] == nil}, []any{maxSessions, true, false})
}

func TestLeaseEndsOnTimeInOneRevision(t *testing.T) {
	s := newShard(t)
	keepAlive := func() int64 {
		var response pb.LeaseKeepAliveResponse
		s.decode(s.do(shardapi.OpLeaseKeepAlive, encode(&pb.LeaseKeepAliveRequest{ID: 1}), shardapi.OK).Body, &response)
		return response.TTL
	}
	s.grant(1, 10, shardapi.OK)
	for _, key := range []string{"c", "moved", "a", "b"} {
		s.put(key, nil, 1)
	}
	last := s.put("moved", nil, 0)
	s.pass(9 * time.Second)
	same(t, "TTL", keepAlive(), int64(10))
	s.restore(s.save(s.Snapshot()))
	s.pass(10*time.Second - 1)
	same(t, "keys just before the deadline", s.Stats().Keys, int64(4))
	s.now++
	same(t, "TTL at the deadline", keepAlive(), int64(0))
	var deleted []string
	for _, e := range s.events(last + 1) {
		deleted = append(deleted, fmt.Sprint(string(e.Kv.Key), e.Kv.ModRevision-last, e.PrevKv.Lease))
	}
	same(t, "deletions", deleted, []string{"a1 1", "b1 1", "c1 1"})
}

func TestTimeToLiveListsALargeLease(t *testing.T) {
	s := newShard(t)
	s.grant(1, 10, shardapi.OK)
	var puts []shardapi.Command
	for i := range 2 * (maxKeysInOneStep + 1) {
		puts = append(puts, putCommand(fmt.Sprintf("k%05d", i), nil, int64(i%2)))
	}
	s.apply(puts...)
	var response pb.LeaseTimeToLiveResponse
	s.decode(s.Read(shardapi.OpLeaseTimeToLive, encode(&pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}), nil).Body, &response)
	same(t, "reply", []any{response.TTL, len(response.Keys), string(response.Keys[1])}, []any{int64(9), maxKeysInOneStep + 1, "k00003"})
}

func TestTimeToLiveListsTheKeysOfARevision(t *testing.T) {
	s := newShard(t)
	s.grant(1, 10, shardapi.OK)
	s.grant(2, 10, shardapi.OK)
	askAt := func(revision int64) shardapi.Reply {
		request := etcdwire.AppendInt(encode(&pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}), shardapi.KeysAtField, revision)
		return s.Read(shardapi.OpLeaseTimeToLive, request, nil)
	}
	keysAt := func(revision int64) string {
		var response pb.LeaseTimeToLiveResponse
		s.decode(s.expect(askAt(revision), shardapi.OK).Body, &response)
		return fmt.Sprintf("%s", response.Keys)
	}
	remove := func(key string) {
		s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte(key)}), shardapi.OK)
	}
	for _, key := range []string{"deleted", "gone", "kept", "moved", "rewritten"} {
		s.put(key, nil, 1)
	}
	remove("gone")
	then := s.put("joined", nil, 2)
	remove("deleted")
	s.put("moved", nil, 2)
	for _, key := range []string{"gone", "joined", "new", "rewritten", "rewritten"} {
		s.put(key, nil, 1)
	}
	const want = "[deleted kept moved rewritten]"
	same(t, "then and now", []string{keysAt(then), keysAt(0)}, []string{want, "[gone joined kept new rewritten]"})
	s.apply(slices.Repeat([]shardapi.Command{putCommand("other", nil, 0)}, 9*maxKeysInOneStep)...)
	same(t, "after many writes", keysAt(then), want)
	s.expect(askAt(s.Stats().Revision+1), shardapi.FutureRevision)
	s.compact(s.Stats().Revision)
	s.pass(time.Hour)
	s.grant(1, 10, shardapi.OK)
	s.expect(askAt(then), shardapi.Compacted)
}

func TestExpiryIsPacedAndOutrunsWrites(t *testing.T) {
	const leases, keysEach = 100, 100
	s := newShard(t)
	for id := range int64(leases) {
		s.grant(id+1, 2, shardapi.OK)
		for i := range keysEach {
			s.put(fmt.Sprint(id, "/", i), nil, id+1)
		}
	}
	s.now += 2 * time.Second
	s.apply()
	if gone := leases*keysEach - s.Stats().Keys; gone == 0 || gone > choresPerEntry+keysEach || !s.Behind() {
		t.Errorf("an empty entry expired %d keys; behind: %v", gone, s.Behind())
	}
	before := s.Stats().Keys
	var puts []shardapi.Command
	for i := range 2000 {
		puts = append(puts, putCommand(fmt.Sprint("new", i), nil, 0))
	}
	if s.apply(puts...); s.Stats().Keys >= before {
		t.Errorf("keys rose from %d to %d while many were due", before, s.Stats().Keys)
	}
}

func TestHistoryOutlastsCompactionBriefly(t *testing.T) {
	s := newShard(t)
	first := s.put("k", make([]byte, 1000), 0)
	s.put("k", nil, 0)
	last := s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte("k")}), shardapi.OK).Revision
	s.compact(last)
	s.expect(s.Read(shardapi.OpRange, encode(&pb.RangeRequest{Key: []byte("k"), Revision: first}), nil), shardapi.Compacted)
	_, kvs := s.page(shardapi.OpRangeMore, &pb.RangeRequest{Key: []byte("k"), Revision: first})
	same(t, "a later page in the grace", len(kvs[0].Value), 1000)
	same(t, "events in the grace", len(s.events(first)), 3)
	s.pass(compactionGrace)
	s.expect(s.Read(shardapi.OpChanges, allChanges(last-1), nil), shardapi.Compacted)
	same(t, "events at the compaction revision", len(s.events(last)), 1)
	same(t, "history", s.Stats().HistoryBytes, int64(len("k")))
}

// etcd accepts this Txn, and loses the key if it is compacted at the Txn's revision.
func TestKeyDeletedAndPutInOneRevisionSurvivesCompaction(t *testing.T) {
	s := newShard(t)
	key := []byte("k")
	s.put("k", []byte("old"), 0)
	revision := s.do(shardapi.OpTxn, encode(&pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key, RangeEnd: []byte{0}}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, IgnoreValue: true}}},
	}}), shardapi.OK).Revision
	s.compact(revision)
	s.pass(compactionGrace)
	for range 2 {
		_, kvs := s.page(shardapi.OpRange, &pb.RangeRequest{Key: key})
		same(t, "key and events", []any{string(kvs[0].Value), kvs[0].Version, len(s.events(revision))}, []any{"old", int64(1), 2})
		s.restore(s.save(s.Snapshot()))
	}
}

func TestCompactionByAgeAndSize(t *testing.T) {
	s := newShard(t)
	for range 100 { // revision r is written at r-2 seconds
		s.put("k", make([]byte, 100_000), 0)
		s.pass(time.Second)
	}
	same(t, "within limits", s.CompactionDue(time.Hour, 20e6), int64(0))
	same(t, "by age", s.CompactionDue(30*time.Second, 0), int64(72))
	same(t, "by size", s.CompactionDue(time.Hour, 1e6), int64(101-8))
	age := s.expect(s.Read(shardapi.OpRevisionAge, codec.AppendInt(nil, 72), nil), shardapi.OK).Body
	same(t, "age", age, shardapi.Age(30*time.Second).Append(nil))
	s.do(shardapi.OpCompactByAge, age, shardapi.OK)
	same(t, "compacted", []int64{s.Stats().CompactRevision, s.CompactionDue(30*time.Second, 3e6)}, []int64{72, 0})
}

func TestEpochsNeverReuseRevisions(t *testing.T) {
	s := newShard(t)
	s.put("k", nil, 0)
	old := s.save(s.Snapshot())
	begin := func(epoch uint64) int64 {
		return s.do(shardapi.OpNewEpoch, codec.AppendUint(nil, epoch), shardapi.OK).Revision
	}
	const now = 1_800_000_000
	begin(now)
	begin(now + 1)
	issued := s.put("k", nil, 0)
	same(t, "an epoch that has begun", begin(now+1), issued)
	s.restore(old)
	if revision := begin(now + 2); revision <= issued || s.Stats().CompactRevision != revision {
		t.Errorf("after revision %d was issued, an epoch began with %+v", issued, s.Stats())
	}
	s.expect(s.Read(shardapi.OpChanges, allChanges(issued), nil), shardapi.Compacted)
	_, kvs := s.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("k")})
	same(t, "the key's revision", kvs[0].ModRevision, int64(2))
}

func TestOnlyARecoverysEpochRenewsLeases(t *testing.T) {
	epoch := func() []byte { return codec.AppendUint(nil, 1) }
	for name, c := range map[string]struct {
		body  []byte
		lives bool
	}{
		"a recovery":         {codec.AppendBool(epoch(), true), true},
		"a restore":          {codec.AppendBool(epoch(), false), false},
		"an earlier build's": {epoch(), false},
	} {
		s := newShard(t)
		s.grant(1, 60, shardapi.OK)
		s.pass(50 * time.Second)
		s.do(shardapi.OpNewEpoch, c.body, shardapi.OK)
		s.pass(59 * time.Second)
		same(t, name, s.leases.exists(1), c.lives)
		s.do(shardapi.OpNewEpoch, c.body, shardapi.OK) // which has begun already
		s.pass(time.Second)
		same(t, "after its whole TTL", s.leases.exists(1), false)
	}
}

func TestPagesJoinUp(t *testing.T) {
	const keys, limit = 50, 45
	s := newShard(t)
	for i := range keys {
		s.put(fmt.Sprintf("k%02d", i), make([]byte, 100_000), 0)
	}
	request := &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Limit: limit, Revision: s.Stats().Revision}
	s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte("k2"), RangeEnd: []byte("k3")}), shardapi.OK)
	page, all := s.page(shardapi.OpRange, request)
	same(t, "first page", []any{page.Count, page.Items, page.More}, []any{int64(keys), int64(10), false})
	foretold := page.Ahead
	var cuts []shardapi.Cut
	for len(page.Next) > 0 {
		request.Key, request.Limit = page.Next, request.Limit-page.Items
		next, kvs := s.page(shardapi.OpRangeMore, request)
		page, all, cuts = next, append(all, kvs...), append(cuts, shardapi.Cut{Items: next.Items, Next: next.Next})
	}
	same(t, "cuts", foretold, cuts[:len(cuts)-1])
	same(t, "whole list", []any{len(all), string(all[limit-1].Key), page.More}, []any{limit, "k44", true})
}

func TestOversizedRepliesAreRefusedAndChangeNothing(t *testing.T) {
	const keys = MaxResponseBytes>>20 + 1
	s := newShard(t)
	for i := range keys {
		s.put(fmt.Sprint("k", i), make([]byte, 1<<20), 0)
	}
	all := &pb.DeleteRangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), PrevKv: true}
	s.do(shardapi.OpDeleteRange, encode(all), shardapi.ResponseTooLarge)
	if err := s.Apply(entryOf(0, shardapi.Command{Op: shardapi.OpDeleteRange, Body: encode(all)}), nil); err != nil {
		t.Fatal(err)
	}
	same(t, "keys", s.Stats().Keys, int64(keys))

	sorted := &pb.RangeRequest{Key: all.Key, RangeEnd: all.RangeEnd, SortTarget: pb.RangeRequest_MOD, SortOrder: pb.RangeRequest_DESCEND}
	s.expect(s.Read(shardapi.OpRange, encode(sorted), nil), shardapi.ResponseTooLarge)
	sorted.Limit = 1
	_, kvs := s.page(shardapi.OpRange, sorted)
	same(t, "newest key", string(kvs[0].Key), fmt.Sprint("k", keys-1))

	all.PrevKv = false
	revision := s.do(shardapi.OpDeleteRange, encode(all), shardapi.OK).Revision
	same(t, "events before the large revision", len(s.events(revision-1)), 1)
	s.expect(s.Read(shardapi.OpChanges, allChanges(revision), nil), shardapi.ResponseTooLarge)
}

func TestFooting(t *testing.T) {
	s := newShard(t)
	const a, b = "/registry/events/a/x", "/registry/events/b/x"
	s.put(a, make([]byte, 500), 0)
	s.put(a, make([]byte, 100), 0)
	s.put(b, nil, 0)
	s.grant(7, 60, shardapi.OK)
	s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte(b)}), shardapi.OK)
	type footing struct {
		tenant                uint64
		tenantBytes, keyBytes int64
		ttl                   time.Duration
	}
	find := func(key string, lease int64) (f footing) {
		f.tenant, f.tenantBytes = s.Tenant([]byte(key))
		f.keyBytes, _, f.ttl = s.Footing([]byte(key), lease)
		return f
	}
	for range 2 {
		size, tenant := int64(len(a))+100+KeyOverheadBytes, find(a, 0).tenant
		same(t, "an update", find(a, 0), footing{tenant, size, size, 0})
		same(t, "a create", find("/registry/events/a/other", 7), footing{tenant, size, 0, time.Minute})
		deleted := find(b, 0)
		same(t, "a deleted key", []int64{deleted.tenantBytes, deleted.keyBytes, int64(len(s.tenants.bytes))}, []int64{0, 0, 1})
		s.restore(s.save(s.Snapshot()))
	}
}

func TestChangedAndClose(t *testing.T) {
	s := newShard(t)
	isClosed := func(channels ...<-chan struct{}) (closed []bool) {
		for _, ch := range channels {
			select {
			case <-ch:
				closed = append(closed, true)
			default:
				closed = append(closed, false)
			}
		}
		return closed
	}
	past, now, next := s.Changed(0), s.Changed(1), s.Changed(2)
	same(t, "at first", isClosed(past, now, next), []bool{true, false, false})
	s.put("k", nil, 0)
	same(t, "after a write", isClosed(now, next), []bool{true, false})
	snapshot := s.Snapshot()
	defer snapshot.Close()
	s.Close()
	same(t, "after Close", isClosed(next, s.Changed(99)), []bool{true, true})
	s.expect(s.Read(shardapi.OpRevision, nil, nil), shardapi.Resend)
	_, err := snapshot.WriteTo(io.Discard)
	same(t, "errors", []bool{errors.Is(err, ErrClosed), errors.Is(s.Apply(entryOf(0), nil), ErrClosed)}, []bool{true, true})
}
