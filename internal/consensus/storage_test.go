package consensus

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"keyspace/internal/disk"
	"keyspace/internal/wal"
)

// A stuckReplica applies nothing, and counts the entries read from its log and its requests for votes.
type stuckReplica struct {
	*wal.Log
	read, asked int
}

func (r *stuckReplica) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := r.Log.Entries(lo, hi, maxSize)
	r.read += len(entries)
	return entries, err
}

func (r *stuckReplica) Send(_ uint64, m Message) {
	if m.Raft.GetType() == raftpb.MsgPreVote {
		r.asked++
	}
}

func (*stuckReplica) SendSnapshot(uint64, Message) {}
func (*stuckReplica) Persist(DiskJob)              {}
func (*stuckReplica) Apply(ApplyJob)               {}

func TestACampaignReadsNoEntriesButHeedsAChangeOfMembers(t *testing.T) {
	const last, entryBytes = 50, 1 << 20
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, lastKind := range []raftpb.EntryType{raftpb.EntryNormal, raftpb.EntryConfChange} {
		files, id, members := disk.NewMem(1), wal.Identity{Cluster: "test", Shard: "default", Replica: 1}, []uint64{1, 2, 3}
		must(wal.Found(files, "/data", id, members, func(io.Writer) error { return nil }))
		log, err := wal.Open(wal.Options{FS: files, Dir: "/data", Identity: id})
		must(err)
		m := &raftpb.Message{Term: new(uint64(1)), Commit: new(uint64(last))}
		for index := uint64(2); index < last; index++ {
			m.Entries = append(m.Entries, &raftpb.Entry{Term: m.Term, Index: new(index), Data: make([]byte, entryBytes*min(1, 20/index))})
		}
		m.Entries = append(m.Entries, &raftpb.Entry{Term: m.Term, Index: m.Commit, Type: lastKind.Enum()})
		must(log.Append([]*raftpb.Message{m}))
		must(log.MarkProven())

		r := &stuckReplica{Log: log}
		n, err := New(Config{
			ID: 1, Members: members, Name: func(id uint64) string { return fmt.Sprint(id) }, Log: r, Outputs: r,
			Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler), InflightBytes: 1 << 20,
		})
		must(err)
		for range 10 * electionTicks {
			n.Tick()
		}
		if r.read >= last || (r.asked > 0) != (lastKind == raftpb.EntryNormal) {
			t.Errorf("with a last entry of %v it read %d entries, and asked for %d votes", lastKind, r.read, r.asked)
		}
	}
}
