package wal

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/keyspace.git/internal/replica/disk"
)

func openReal(b *testing.B, dir string) *Log {
	l, err := Open(Options{FS: disk.OS(), Dir: dir, Identity: testID})
	must(b, err)
	return l
}

func BenchmarkAppend(b *testing.B) {
	for _, size := range []int{600, 16 << 10, 1 << 20} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			l, data := openReal(b, b.TempDir()), make([]byte, size)
			defer l.Close()
			b.SetBytes(int64(size))
			b.ReportAllocs()
			for index := uint64(1); b.Loop(); index++ {
				must(b, l.Append([]*raftpb.Message{{Entries: []*raftpb.Entry{{Index: new(index), Data: data}}}}))
			}
		})
	}
}

// BenchmarkSnapshot uses 256 MiB of text that compresses to a little under half.
func BenchmarkSnapshot(b *testing.B) {
	var state []byte
	for r := rand.New(rand.NewPCG(1, 1)); len(state) < 256<<20; {
		state = fmt.Appendf(state, `{"uid":"%x%x","node":"node-%d","phase":"Running","ready":true}`, r.Uint64(), r.Uint32(), r.IntN(60000))
	}
	dir := b.TempDir()
	l := openReal(b, dir)
	b.Run("save", func(b *testing.B) {
		b.SetBytes(int64(len(state)))
		for b.Loop() {
			appendEntries(b, l, 1, 1)
			last, _ := l.LastIndex()
			must(b, l.SaveSnapshot(metaAt(last, 1), writing(state)))
			must(b, l.Truncate(last))
		}
		b.ReportMetric(float64(l.Sizes().Snapshot)/float64(len(state)), "stored/plain")
	})
	must(b, l.Close())
	b.Run("open and restore", func(b *testing.B) {
		b.SetBytes(int64(len(state)))
		for b.Loop() {
			l := openReal(b, dir)
			_, err := l.ReadSnapshot(func(r io.Reader) error {
				_, err := io.Copy(io.Discard, r)
				return err
			})
			must(b, err)
			must(b, l.Close())
		}
	})
}
