package replica

import (
	"errors"
	"io"
	"log/slog"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/replica/wal"
)

type diskWithRoom struct {
	disk.FS
	free int64
}

func (d *diskWithRoom) Free(string) (int64, error) { return d.free, nil }

func TestLogIsKeptForAFollowerOnlyWhileTheDiskHasRoom(t *testing.T) {
	const entryBytes, neededFrom, snapshotAt, last = 64 << 10, 50, 80, 100
	files, id, term := &diskWithRoom{FS: disk.NewMem(1)}, wal.Identity{Cluster: "c", Shard: "s", Replica: 1}, uint64(1)
	noState := func(io.Writer) error { return nil }
	if err := wal.Found(files, "data", id, []uint64{1}, noState); err != nil {
		t.Fatal(err)
	}
	log, err := wal.Open(wal.Options{FS: files, Dir: "data", Identity: id, SegmentBytes: 1})
	for index := uint64(2); index <= last && err == nil; index++ {
		err = log.Append([]*raftpb.Message{{Entries: []*raftpb.Entry{{Index: new(index), Term: &term, Data: make([]byte, entryBytes)}}}})
	}
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	if err := log.SaveSnapshot(&raftpb.SnapshotMetadata{Index: new(uint64(snapshotAt)), Term: &term}, noState); err != nil {
		t.Fatal(err)
	}

	o := &opening{process: &process{files: files, Options: Options{Log: slog.New(slog.DiscardHandler)}, diskReserve: diskReserve{mates: 1}}, log: log}
	c := &truncator{opening: o, gauge: newDiskGauge(o)}
	c.store.Store(state.New())
	defer c.store.Load().Close()
	for _, step := range []struct {
		freeEntries int64
		first       uint64
	}{
		{70, neededFrom}, // too little room for all that the snapshot covers, but enough for the follower's part
		{50, snapshotAt + 1},
		{0, snapshotAt + 1},
	} {
		files.free = step.freeEntries * entryBytes
		c.truncateLog(neededFrom)
		if first, err := log.FirstIndex(); errors.Join(err, log.Err()) != nil || first != step.first {
			t.Errorf("with room for %d entries the log begins at %d, want %d: %v", step.freeEntries, first, step.first, errors.Join(err, log.Err()))
		}
	}
}
