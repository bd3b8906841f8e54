package replica_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica/disk"
)

// Any two of the connections carry enough for the whole snapshot.
func TestACopyOfASnapshotOutlivesItsConnection(t *testing.T) {
	const valueBytes, tries = 128 << 10, 4
	s := startShard(t, roomy)
	value := make([]byte, valueBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	s.mustPut("key", string(value))
	for _, peer := range s.replicas()[:2] {
		s.disk(peer).free.Store(1 << 40)
		s.await("the key", func() bool { return s.statusOf(peer).Keys == 1 })
		s.await("a snapshot with the key", func() bool {
			s.admin(peer, http.MethodPost, "/lengthen-replay")
			s.admin(peer, http.MethodPost, "/shorten-replay")
			return s.statusOf(peer).SnapshotBytes > valueBytes
		})
	}
	r := s.replicas()[2]
	s.wipe(r)
	link := s.startBehindBadLink(r, valueBytes*3/4)
	hasKey := func() bool { return s.statusOf(r).Keys == 1 }
	s.await("the copy to end, or to break often", func() bool {
		_, broken := s.said.Load(r.ID + ": could not receive a snapshot")
		return hasKey() || broken && link.breaks.Load() >= tries
	})
	if !hasKey() {
		t.Errorf("it has no key after %d connections", tries)
	} else if link.breaks.Load() == 0 {
		t.Error("no connection broke")
	}
}

// A badLink breaks each connection to a replica after some bytes.
type badLink struct {
	bytes  int64
	breaks atomic.Int64
}

// startBehindBadLink has an empty replica listen elsewhere, and puts a badLink at the address that its peers know.
func (s *testShard) startBehindBadLink(r *topology.Replica, bytes int64) *badLink {
	listener, err := (&net.ListenConfig{}).Listen(s.t.Context(), "tcp", r.Address)
	s.must(err)
	s.t.Cleanup(func() { _ = listener.Close() })
	file, hidden := topology.Default(2379), freeAddress(s.t)
	file.ID = s.cluster.ID
	for i, listed := range file.Default().Replicas {
		listed.Address, listed.AdminAddress = s.replicas()[i].Address, s.replicas()[i].AdminAddress
	}
	self := file.Default().Replicas[r.RaftID-1]
	self.Address = hidden
	// It listens before it creates its log, and tells its peers its address afterwards.
	listening := sync.OnceFunc(func() { self.Address = r.Address })
	s.startFrom(file, r, func(files disk.FS) disk.FS { return watchedDisk{files, listening} })
	link := &badLink{bytes: bytes}
	go func() {
		for {
			from, err := listener.Accept()
			if err != nil {
				return
			}
			go link.carry(s.t.Context(), from, hidden)
		}
	}()
	return link
}

func (l *badLink) carry(ctx context.Context, from net.Conn, address string) {
	defer func() { _ = from.Close() }()
	to, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	go func() {
		defer func() { _ = to.Close() }()
		if _, err := io.CopyN(to, from, l.bytes); err == nil {
			l.breaks.Add(1)
		}
	}()
	_, _ = io.Copy(from, to)
}

type watchedDisk struct {
	disk.FS
	onCreate func()
}

func (d watchedDisk) Create(path string, use disk.Use) (disk.File, error) {
	d.onCreate()
	return d.FS.Create(path, use)
}
