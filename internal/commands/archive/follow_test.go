package archive

import (
	"context"
	"io"
	"log/slog"
	"syscall"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica/disk"
)

// fullStorage has no room, and tells of a removal.
type fullStorage struct {
	Storage
	locks   bool
	removed func()
}

func (fullStorage) Save(context.Context, string, func(io.Writer) error) error { return syscall.ENOSPC }
func (s fullStorage) Remove(context.Context, string) error                    { s.removed(); return nil }

func (s fullStorage) Lock() (io.Closer, error) {
	if !s.locks {
		return nil, errNoLocks
	}
	return s.Storage.Lock()
}

func TestAFollowerPrunesStorageThatIsFull(t *testing.T) {
	for _, locks := range []bool{true, false} {
		ctx, cancel := context.WithCancel(t.Context())
		s := directory{t.TempDir(), disk.OS()}
		for _, name := range []string{LabelFile, settingFile(1), settingFile(2), settingFile(3)} {
			if err := s.Save(ctx, name, backup.WritingJSON(label{Format: format})); err != nil {
				t.Fatal(err)
			}
		}
		connect := func() (*adminapi.Client, error) { return adminapi.NewClient(&topology.Cluster{}, nil, nil), nil } // which has no address
		if err := Follow(ctx, Options{Storage: fullStorage{s, locks, cancel}, Connect: connect, Log: slog.New(slog.DiscardHandler)}); ctx.Err() == nil {
			t.Errorf("with locks %v, it ended before it deleted anything: %v", locks, err)
		}
		cancel()
	}
}
