package disk

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"example.com/keyspace.git/internal/replica/faults"
)

func replicaFiles(t *testing.T, o Options) FS {
	files, err := ForReplica(o)
	must(t, err)
	t.Cleanup(func() { must(t, RemovePace(o.RunDir, o.Dir)) })
	return files
}

func TestPacedWritesArriveWholeAndAreCountedTogether(t *testing.T) {
	root := t.TempDir()
	critical := replicaFiles(t, Options{Dir: root + "/leases", RunDir: root + "/run", Critical: true})
	bulk := replicaFiles(t, Options{Dir: root + "/events", RunDir: root + "/run", Bulk: true})
	log, err := critical.Create(root+"/leases/log", Foreground)
	must(t, err)
	must(t, errors.Join(log.Sync(), log.Close()))
	if shared, err := mapPace(root+"/run", root+"/events"); err != nil || shared.reportedAt.Load() == 0 {
		t.Fatalf("the critical sync is not seen through another mapping (%v)", err)
	}

	path, want := root+"/events/snapshot", make([]byte, 1<<20+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want)
	f, err := bulk.Create(path, Background)
	must(t, err)
	if n, err := f.WriteAt(want, 0); n != len(want) || err != nil {
		t.Fatalf("wrote %d bytes: %v", n, err)
	}
	if got, err := os.ReadFile(path); err != nil || !bytes.Equal(got, want) {
		t.Errorf("read back %d other bytes (%v)", len(got), err)
	}
	must(t, errors.Join(f.Truncate(50<<20), f.Close(), bulk.Remove(path)))
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("after Remove: %v", err)
	}
}

func TestFaultSwitchesNeedTheirBuildTag(t *testing.T) {
	root := t.TempDir()
	o := Options{Dir: filepath.Join(root, "leases-1"), RunDir: root, Critical: true}
	files, panel := replicaFiles(t, o), faults.For(o.RunDir, o.Dir)
	f, err := files.Create(o.Dir+"/log", Foreground)
	must(t, err)
	defer f.Close()
	must(t, panel.Set(faults.DiskFull, faults.FailSync))
	_, writeErr := f.WriteAt([]byte("x"), 0)
	syncErr := f.Sync()
	if errors.Is(writeErr, syscall.ENOSPC) != faults.Enabled || errors.Is(syncErr, syscall.EIO) != faults.Enabled {
		t.Errorf("switches enabled: %t; write: %v; sync: %v", faults.Enabled, writeErr, syncErr)
	}
	must(t, panel.Set())
	_, err = f.WriteAt([]byte("x"), 0)
	must(t, errors.Join(err, f.Sync()))
}
