package state

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/testkit/randomreq"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func namesARevision(op shardapi.Op, body []byte) bool {
	var r etcdwire.Request
	if !isKeyValueWrite(op) || r.Parse(op, body) != nil {
		return false
	}
	for _, op := range r.Ops {
		if op.Revision > 0 {
			return true
		}
	}
	return false
}

// One store is restored from a lean snapshot of another, again and again, and both get the same commands.
// It answers no read until the snapshot is usable, and is then the same as the other.
func TestALeanSnapshotGrowsIntoTheSameState(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r, whole, lean := randomreq.New(seed), newShard(t), newShard(t)
			var snapshot *Snapshot
			var sent []shardapi.Command
			var answers []shardapi.Reply
			completed := 0
			for range 600 {
				if snapshot == nil {
					snapshot = whole.LeanSnapshot()
					lean.restore(whole.save(snapshot))
				}
				commands := []shardapi.Command{{Session: 1, Op: shardapi.OpOpenSession}}
				for range r.IntN(6) {
					c := shardapi.Command{Session: 1, Seq: uint64(len(sent)), Floor: uint64(max(len(sent)-60, 0))}
					if c.Op, c.Body = randomWrite(r); !namesARevision(c.Op, c.Body) {
						commands, sent = append(commands, c), append(sent, c)
					}
				}
				whole.now += time.Duration(r.Int64N(int64(time.Second)))
				lean.now = whole.now
				want := whole.apply(commands...)
				same(t, "replies", lean.apply(commands...), want)
				if answers, r.Revision = append(answers, want[1:]...), whole.Stats().Revision; len(sent) > 0 {
					i := max(len(sent)-1-r.IntN(55), 0)
					if again := lean.apply(sent[i])[0]; again.Code != shardapi.Unknown && again.Code != shardapi.Compacted {
						same(t, "duplicate", again, answers[i])
					}
				}
				usable, err := snapshot.Usable()
				same(t, "error and incompleteness", []any{err, lean.Stats().Incomplete}, []any{nil, !usable})
				if op, body := randomRead(r); !usable {
					lean.expect(lean.Read(op, body, nil), shardapi.Resend)
					continue
				}
				same(t, "snapshot", lean.save(lean.Snapshot()), whole.save(whole.Snapshot()))
				same(t, "events", lean.Read(shardapi.OpChanges, allChanges(whole.kept), nil), whole.Read(shardapi.OpChanges, allChanges(whole.kept), nil))
				snapshot, completed = nil, completed+1
			}
			if completed < 3 {
				t.Errorf("only %d snapshots became usable", completed)
			}
		})
	}
}

func TestALeanSnapshotNeitherHoldsNorKeepsHistory(t *testing.T) {
	s := newShard(t)
	s.put("k", []byte("replaced"), 0)
	revision := s.put("k", []byte("current"), 0)
	snapshot := s.LeanSnapshot()
	s.compact(s.put("k", []byte("later"), 0))
	s.pass(compactionGrace)
	same(t, "history", s.Stats().HistoryBytes, int64(len("kcurrent")))
	saved := s.save(snapshot)
	same(t, "old value saved", bytes.Contains(saved, []byte("replaced")), false)

	s.restore(saved)
	same(t, "revision", s.Stats().Revision, revision)
	s.do(shardapi.OpNewEpoch, codec.AppendUint(nil, 1), shardapi.OK) // as a forced recovery does, which may lack the later entries
	_, kvs := s.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("k")})
	same(t, "value", string(kvs[0].Value), "current")
}

// The file was saved by the first build that had this format, after two puts of "k", the second with lease 7. It is never regenerated.
func TestFormat2StillOpens(t *testing.T) {
	saved, err := os.ReadFile("testdata/format-2.state")
	same(t, "error", err, nil)
	s := newShard(t)
	s.restore(saved)
	s.expect(s.Read(shardapi.OpRevision, nil, nil), shardapi.Resend)
	s.compact(3)
	s.pass(compactionGrace)
	_, kvs := s.page(shardapi.OpRange, &pb.RangeRequest{Key: []byte("k")})
	same(t, "value, version and lease", []any{string(kvs[0].Value), kvs[0].Version, kvs[0].Lease}, []any{"current", int64(2), int64(7)})
}

func TestAWriteThatReadsThePastSpoilsALeanSnapshot(t *testing.T) {
	s := newShard(t)
	past := s.put("k", nil, 0)
	s.put("k", nil, 0)
	lean, whole := s.LeanSnapshot(), s.Snapshot()
	lean.Close()
	whole.Close()
	s.do(shardapi.OpTxn, encode(&pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte("k"), Revision: past}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k")}}},
	}}), shardapi.OK)
	s.compact(s.Stats().Revision)
	s.pass(compactionGrace)
	if usable, err := lean.Usable(); usable || !errors.Is(err, ErrHistoryNeeded) {
		t.Errorf("the lean snapshot: %v, %v", usable, err)
	}
	if usable, err := whole.Usable(); !usable {
		t.Errorf("the whole snapshot: %v", err)
	}
}
