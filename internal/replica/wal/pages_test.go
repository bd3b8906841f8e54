package wal

import (
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/disk"
)

// Large writes bypass the page cache, while small ones and reads go through it.
func TestAFloodsLogReadsBackFromARealDisk(t *testing.T) {
	dir, run, r := t.TempDir(), t.TempDir(), rand.New(rand.NewPCG(1, 0))
	files, err := disk.ForReplica(disk.Options{Dir: dir, RunDir: run, Bulk: true})
	must(t, err)
	t.Cleanup(func() { must(t, disk.RemovePace(run, dir)) })
	must(t, Found(files, dir, testID, []uint64{1}, stateAt(1)))
	var want []*raftpb.Entry
	for range 3 {
		l, err := Open(Options{FS: files, Dir: dir, Identity: testID, WholePages: true, SegmentBytes: 300 << 10, CacheBytes: 1})
		must(t, err)
		for range 12 {
			size := 1 + r.IntN(100<<10)
			m := entriesMessage(uint64(len(want))+2, 2, size-size%3+1)
			_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(m.GetEntries()[0].GetData())
			must(t, l.Append([]*raftpb.Message{m}))
			want = append(want, m.GetEntries()...)
			if size > disk.DirectBytes && l.tail.offset%disk.PageBytes != 0 && l.tail.offset != headerBytes {
				t.Errorf("a write of %d bytes ends at %d", size, l.tail.offset)
			}
			if !slices.EqualFunc(readEntries(t, l), want, func(a, b *raftpb.Entry) bool { return proto.Equal(a, b) }) {
				t.Fatalf("the first %d entries are not as they were written", len(want))
			}
		}
		must(t, l.Close())
	}
}
