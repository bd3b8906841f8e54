package state

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/testkit/randomreq"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func randomWrite(r *randomreq.Source) (shardapi.Op, []byte) {
	switch n := r.IntN(100); {
	case n < 30:
		return shardapi.OpPut, encode(r.Put())
	case n < 38:
		return shardapi.OpDeleteRange, encode(r.DeleteRange())
	case n < 80:
		return shardapi.OpTxn, encode(r.Txn())
	case n < 82:
		return shardapi.OpCompact, encode(&pb.CompactionRequest{Revision: r.NearRevision()})
	case n < 83:
		return shardapi.OpCompactByAge, shardapi.Age(r.Int64N(int64(10 * time.Second))).Append(nil)
	case n < 89:
		return shardapi.OpLeaseGrant, encode(&pb.LeaseGrantRequest{ID: r.Lease(), TTL: r.Int64N(10)})
	case n < 90:
		return shardapi.OpLeaseRevoke, encode(&pb.LeaseRevokeRequest{ID: r.Lease()})
	case n < 93:
		return shardapi.OpLeaseKeepAlive, encode(&pb.LeaseKeepAliveRequest{ID: r.Lease()})
	case n < 97:
		part := shardapi.LeasePart{ID: r.Lease() + r.Int64N(4), Number: shardapi.FirstPartNumber + r.Uint64N(4), Shard: fmt.Sprint(r.IntN(2))}
		grant := r.Uint64N(5)
		c := shardapi.PartChange{LeasePart: part, Replaces: grant, Home: "home", Grant: grant, Since: grant, TTL: 5, Left: time.Duration(r.Int64N(int64(5 * time.Second)))}
		return shardapi.OpPartMake + shardapi.Op(r.IntN(5)), c.Append(nil)
	default:
		c := shardapi.LeasePart{ID: r.Lease() + 3, Number: r.Uint64N(5), Shard: fmt.Sprint(r.IntN(2))}
		return shardapi.OpLeaseShare + shardapi.Op(r.IntN(4)), c.Append(nil)
	}
}

func randomRead(r *randomreq.Source) (shardapi.Op, []byte) {
	switch r.IntN(9) {
	case 0:
		return shardapi.OpReadTxn, encode(r.Txn())
	case 1:
		return shardapi.OpHashKV, encode(&pb.HashKVRequest{Revision: r.NearRevision()})
	case 2:
		return shardapi.OpChanges, allChanges(r.NearRevision())
	case 3:
		return shardapi.OpLeaseTimeToLive, encode(&pb.LeaseTimeToLiveRequest{ID: r.Lease(), Keys: true})
	case 4:
		return []shardapi.Op{shardapi.OpLeaseLeases, shardapi.OpOwnLeases}[r.IntN(2)], nil
	case 5:
		return shardapi.OpRevisionAge, codec.AppendInt(nil, r.NearRevision())
	default:
		return shardapi.OpRange, encode(r.Range())
	}
}

// Five replicas get the same commands. One has them parsed ahead, one is restored from its own snapshots,
// one builds no replies and never frees history, and one gets each command again
// and again. All must answer alike, and end with the same snapshot.
func TestReplicasAgree(t *testing.T) {
	for run := range uint64(16) {
		seed, session := run/2, 1+run%2 // with and without HoldsHistory
		t.Run(fmt.Sprint("seed ", seed, " session ", session), func(t *testing.T) {
			t.Parallel()
			r := randomreq.New(seed)
			plain, restored, quiet, repeated := newShard(t), newShard(t), newShard(t), newShard(t)
			ahead := newShard(t)
			ahead.ahead = new(DecodedEntry)
			defer quiet.Snapshot().Close()
			var sent []shardapi.Command
			var answers []shardapi.Reply
			rebuilt := 0
			for range 500 {
				commands := []shardapi.Command{{Session: session, Op: shardapi.OpOpenSession}}
				for range r.IntN(6) {
					c := shardapi.Command{Session: session, Seq: uint64(len(sent)), Floor: uint64(max(len(sent)-60, 0))}
					c.Op, c.Body = randomWrite(r)
					commands, sent = append(commands, c), append(sent, c)
				}
				now := plain.now + time.Duration(r.Int64N(int64(400*time.Millisecond)))
				plain.now, restored.now, repeated.now, ahead.now = now, now, now, now
				want := plain.apply(commands...)
				answers, r.Revision = append(answers, want[1:]...), plain.Stats().Revision
				if err := quiet.Apply(entryOf(now, commands...), nil); err != nil {
					t.Fatal(err)
				}
				same(t, "parsed ahead", ahead.apply(commands...), want)
				same(t, "after a restore", restored.apply(commands...), want)
				same(t, "with duplicates", repeated.apply(commands...), want)
				if len(sent) > 0 {
					i := max(len(sent)-1-r.IntN(55), 0)
					rebuilt += checkDuplicate(repeated, sent[i], answers[i])
				}
				if r.OneIn(20) {
					restored.restore(restored.save(restored.Snapshot()))
				}
				op, body := randomRead(r)
				for _, other := range []*shard{restored, quiet, repeated, ahead} {
					same(t, "digest", other.Stats().Sum, plain.Stats().Sum)
					same(t, "digest of history", other.historyDigest(), plain.historyDigest())
					same(t, fmt.Sprint("read ", op), other.Read(op, body, nil), plain.Read(op, body, nil))
				}
			}
			for _, other := range []*shard{restored, quiet, repeated, ahead} {
				same(t, "snapshot", other.save(other.Snapshot()), plain.save(plain.Snapshot()))
			}
			if rebuilt < 450 {
				t.Errorf("only %d of 500 duplicates were answered", rebuilt)
			}
		})
	}
}

func same(t testing.TB, what string, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("%s:\n got %v\nwant %v", what, got, want)
	}
}

// checkDuplicate returns 1 if the first reply came again, and 0 if history no longer tells.
func checkDuplicate(s *shard, c shardapi.Command, first shardapi.Reply) int {
	again := s.apply(c)[0]
	if again.Code == shardapi.Unknown && first.Revision <= s.kept+30 { // a request names revisions up to 30 back
		return 0
	}
	if again.Code == shardapi.Compacted {
		again.Body = first.Body // the compaction revision may have risen
	}
	same(s, "duplicate", again, first)
	return 1
}

// Lists, hashes and snapshots that take many steps see one revision, while the
// writer rewrites every key and compacts at once.
func TestLongReadsSeeOneRevision(t *testing.T) {
	const keys = 4000
	s := newShard(t)
	rewrite := func(round int) {
		for part := range 4 {
			var commands []shardapi.Command
			for i := part; i < keys; i += 4 {
				commands = append(commands, putCommand(fmt.Sprintf("k%04d", i), make([]byte, 200+round%2*300), 0))
			}
			s.compact(s.apply(commands...)[len(commands)-1].Revision)
			s.pass(compactionGrace)
		}
	}
	rewrite(0)
	list := encode(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{
		RequestRange: &pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}},
	}}}})
	hash, snapshot := s.Read(shardapi.OpHashKV, nil, nil), s.Snapshot()
	var saved []byte
	var readers sync.WaitGroup
	readers.Go(func() { saved = s.save(snapshot) })
	readers.Go(func() {
		for range 10 {
			reply := s.Read(shardapi.OpReadTxn, list, nil)
			var response pb.TxnResponse
			s.decode(s.expect(reply, shardapi.OK).Body, &response)
			kvs := response.Responses[0].GetResponseRange().Kvs
			same(t, "keys", len(kvs), keys)
			for _, kv := range kvs { // each of the last revisions wrote a different key
				if kv.ModRevision > reply.Revision || kv.ModRevision <= reply.Revision-keys {
					t.Errorf("a list at revision %d has %s of revision %d", reply.Revision, kv.Key, kv.ModRevision)
				}
			}
		}
	})
	for round := range 6 {
		rewrite(round + 1)
	}
	readers.Wait()
	s.restore(saved)
	same(t, "hash", s.Read(shardapi.OpHashKV, nil, nil), hash)
}

func randomHistory(tb testing.TB, seed uint64, commands int) (s *shard, entry []byte) {
	s, r := newShard(tb), randomreq.New(seed)
	all := []shardapi.Command{{Session: 1, Op: shardapi.OpOpenSession}}
	for i := range commands {
		c := shardapi.Command{Session: 1, Seq: uint64(i), Floor: uint64(max(i-3, 0))}
		c.Op, c.Body = randomWrite(r)
		all = append(all, c)
	}
	s.apply(all...)
	return s, entryOf(time.Second, all...)
}

// Whatever an entry holds, it is refused whole or leaves a state that can be saved and restored.
func FuzzApply(f *testing.F) {
	for seed := range uint64(20) {
		_, entry := randomHistory(f, seed, int(seed)*2)
		f.Add(entry)
	}
	f.Fuzz(func(t *testing.T, entry []byte) {
		s := newShard(t)
		empty := s.save(s.Snapshot())
		for range 2 {
			if err := s.Apply(entry, func(int, shardapi.Reply) {}); err != nil {
				same(t, "error", errors.Is(err, ErrCorrupt), true)
				same(t, "state", s.save(s.Snapshot()), empty)
			}
		}
		s.now = s.Stats().Clock
		saved := s.save(s.Snapshot())
		s.restore(saved)
		same(t, "snapshot", s.save(s.Snapshot()), saved)
	})
}

// Whatever Restore accepts can be read, changed and emptied.
func FuzzRestore(f *testing.F) {
	for seed := range uint64(10) {
		s, _ := randomHistory(f, seed, int(seed)*5)
		f.Add(s.save(s.Snapshot()))
	}
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		store, err := Restore(bytes.NewReader(snapshot))
		if err != nil {
			return
		}
		defer store.Close()
		s := &shard{TB: t, Store: store, now: store.Stats().Clock}
		s.expect(s.Read(shardapi.OpHashKV, nil, nil), shardapi.OK)
		s.events(s.Stats().CompactRevision)
		s.put("k", nil, 0)
		s.do(shardapi.OpDeleteRange, encode(&pb.DeleteRangeRequest{Key: []byte{0}, RangeEnd: []byte{0}}), shardapi.OK)
		s.compact(s.Stats().Revision)
		s.pass(time.Minute)
		same(t, "live bytes", s.Stats().LiveBytes, int64(0))
	})
}

func TestRestoreRefusesCutAndForeignSnapshots(t *testing.T) {
	s, _ := randomHistory(t, 1, 30)
	snapshot := s.save(s.Snapshot())
	for n := range snapshot {
		if _, err := Restore(bytes.NewReader(snapshot[:n])); err == nil {
			t.Fatalf("restored %d of %d bytes", n, len(snapshot))
		}
	}
	snapshot[len(snapshotMagic)] = 9
	_, err := Restore(bytes.NewReader(snapshot))
	same(t, "error", fmt.Sprint(err), "restore state: snapshot has format 9, which is of cluster version 13, and this build speaks cluster versions 10 to 11: install a newer one")
}
