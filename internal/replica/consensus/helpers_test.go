package consensus

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"

	"example.com/keyspace.git/internal/cluster/roster"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newProvenLog returns the log of replica 1 in a new shard of three.
func newProvenLog(t *testing.T) *wal.Log {
	t.Helper()
	files, id := disk.NewMem(1), wal.Identity{Cluster: "test", Shard: "default", Replica: 1}
	must(t, wal.Found(files, "/data", id, []uint64{1, 2, 3}, func(io.Writer) error { return nil }))
	log, err := wal.Open(wal.Options{FS: files, Dir: "/data", Identity: id})
	must(t, err)
	must(t, log.MarkProven())
	return log
}

// newNode returns replica 1 of three.
func newNode(t *testing.T, log Log, out Outputs) *Node {
	t.Helper()
	n, err := New(Config{
		ID: 1, Members: roster.Of([]uint64{1, 2, 3}, nil).Members, Name: func(id uint64) string { return fmt.Sprint(id) }, Log: log, Outputs: out,
		Rand: rand.New(rand.NewPCG(1, 1)), Logger: slog.New(slog.DiscardHandler), InflightBytes: 1 << 20,
	})
	must(t, err)
	return n
}
