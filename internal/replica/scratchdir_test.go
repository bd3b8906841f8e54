package replica_test

import (
	"os"
	"testing"

	"example.com/keyspace.git/internal/replica/disk"
)

// scratchDir is t.TempDir, but in memory on a machine that has room there. These tests write up to 800 MB together,
// and none is about the real disk, which may be full or slow.
func scratchDir(t *testing.T) string {
	const memory, neededBytes = "/dev/shm", 4 << 30
	if free, _ := disk.OS().Free(memory); free < neededBytes {
		return t.TempDir()
	}
	dir, err := os.MkdirTemp(memory, "keyspace-test") //nolint:usetesting // it must be on another file system
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}
