package replica_test

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/wal"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const ampleDiskBytes = 256 << 30

// diskFaults are those of one replica. The zero value has none.
type diskFaults struct {
	size          atomic.Int64 // of the disk from the replica's next start on, or 0 for ampleDiskBytes
	free          atomic.Int64 // what the disk says is free, unless this is 0
	noSnapshots   atomic.Bool
	slowSnapshots atomic.Bool // none gets past its first step
	full          atomic.Bool // no segment may grow by more than a sector, until one is removed
	noWrites      atomic.Bool // no segment may grow at all
	unreadable    atomic.Pointer[string]
	replaced      atomic.Bool // a copy takes each segment's place as that is scrubbed
}

type badDisk struct {
	disk.FS
	*diskFaults
}

type badFile struct {
	disk.File
	*diskFaults
	path string
}

func (f *diskFaults) wrap(files disk.FS) disk.FS { return badDisk{files, f} }

func (d badDisk) Free(dir string) (int64, error) {
	if free := d.free.Load(); free != 0 {
		return free, nil
	}
	return d.FS.Free(dir)
}

func (d badDisk) Create(path string, use disk.Use) (disk.File, error) {
	for use == disk.Background && d.slowSnapshots.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	if use == disk.Background && d.noSnapshots.Load() {
		return nil, &fs.PathError{Op: "create", Path: path, Err: syscall.ENOSPC}
	}
	f, err := d.FS.Create(path, use)
	if use == disk.Background {
		return f, err
	}
	return badFile{f, d.diskFaults, path}, err
}

func (d badDisk) Open(path string) (disk.File, error) {
	f, err := d.FS.Open(path)
	return badFile{f, d.diskFaults, path}, err
}

func (d badDisk) Remove(path string) error {
	if strings.HasSuffix(path, ".log") {
		d.full.Store(false)
	}
	return d.FS.Remove(path)
}

func (f badFile) WriteAt(b []byte, offset int64) (int, error) {
	if size, _ := f.Size(); f.full.Load() && offset+int64(len(b)) > size+disk.SectorBytes || f.noWrites.Load() && offset+int64(len(b)) > size {
		return 0, &fs.PathError{Op: "write", Path: f.path, Err: syscall.ENOSPC}
	}
	return f.File.WriteAt(b, offset)
}

func (f badFile) ReadAt(b []byte, offset int64) (int, error) {
	if path := f.unreadable.Load(); path != nil && *path == f.path {
		return 0, &fs.PathError{Op: "read", Path: f.path, Err: syscall.EIO}
	}
	return f.File.ReadAt(b, offset)
}

func (f badFile) Uncache(size int64) {
	if f.replaced.Load() && strings.HasSuffix(f.path, ".log") {
		_ = replaceByCopy(f.path) // it may have been truncated away
	}
	f.File.Uncache(size)
}

func (s *testShard) disk(r *topology.Replica) *diskFaults {
	if r.Shard.Whole != nil {
		return &s.disks[8+r.RaftID]
	}
	return &s.disks[r.RaftID]
}

func (s *testShard) follower() *topology.Replica { return s.replicas()[s.leader().RaftID%3] }

func (s *testShard) statusOf(r *topology.Replica) (status replica.Status) {
	s.await("a status", func() bool { return json.Unmarshal(s.admin(r, http.MethodGet, "/status").Body.Bytes(), &status) == nil })
	return status
}

func (s *testShard) files(r *topology.Replica, pattern string) []string {
	names, err := filepath.Glob(filepath.Join(s.dataDir(r), pattern))
	s.must(err)
	return names
}

// churn adds a MiB to the log and nothing to the state, by a put whose lease does not exist.
func (s *testShard) churn() {
	value := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	body, _ := proto.Marshal(&etcdserverpb.PutRequest{Key: []byte("churned"), Value: value, Lease: 1})
	s.await("a large write", func() bool {
		return s.client.Do(s.t.Context(), shardapi.OpPut, body, admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))}).Code == shardapi.LeaseNotFound
	})
}

func TestOneDiskThatCannotSaveASnapshotHoldsBackNoWriter(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	short := s.follower()
	s.disk(short).noSnapshots.Store(true)
	for s.statusOf(short).DiskBytes < 200<<20 {
		s.churn()
	}
	s.disk(short).free.Store(1 << 20)
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if code := s.put("/registry/things/quiet/a", []byte("v")).Code; code == shardapi.Refused || code == shardapi.NoSpace {
			t.Fatalf("a quiet writer got code %d", code)
		}
	}
	s.await("its status to name the disk", func() bool { return s.statusOf(short).Access.DiskFull })
	for range 10 {
		s.churn()
	}
	if s.statusOf(s.leader()).Access.Full {
		t.Error("the shard is called full")
	}
}

func TestBusyWritersDoNotFillADiskThatTheQuorumNeeds(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	short, gone := s.replicas()[0], s.replicas()[1]
	s.stop(gone)
	s.disk(short).free.Store(130 << 20) // 2 MiB more than its log must leave
	s.await("the shard to be called full", func() bool { return s.statusOf(s.leader()).Access.Full })
	value := make([]byte, 256<<10)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	s.await("a refusal", func() bool { return s.put("/registry/things/busy/a", value).Code == shardapi.NoSpace })
	s.mustPut("/registry/things/quiet/a", "v")
	s.start(gone)
	s.mustPut("/registry/things/busy/a", string(value))
}

func TestAFullDiskKeepsNoShardDownAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	full := s.follower()
	s.stop(full)
	s.disk(full).noWrites.Store(true)
	s.mustPut("key", "value")
	s.cutPower()
	for _, r := range s.replicas() {
		s.start(r)
	}
	s.mustPut("other", "value")
	s.wantValue("value")
	if why := s.statusOf(full).Waiting; !strings.Contains(why, "no space") {
		t.Errorf("its status says %q", why)
	}
	s.disk(full).noWrites.Store(false)
	s.awaitReady(full)
}

func TestAReplicaOnAFullDiskFreesItsOwnLog(t *testing.T) {
	t.Parallel()
	s := startShard(t, 8<<20)
	r := s.follower()
	for len(s.files(r, "*.log")) < 3 { // each snapshot ends a segment
		s.churn()
		time.Sleep(50 * time.Millisecond)
	}
	s.disk(r).full.Store(true)
	s.churn()
	s.await("it to remove a segment", func() bool { return !s.disk(r).full.Load() })
	s.awaitReady(r)
}

func TestAReplicaOnAFullDiskReplacesItsLogWithASmallSnapshot(t *testing.T) {
	t.Parallel()
	s := startShard(t, 8<<20)
	s.mustPut("key", "value")
	r := s.follower()
	s.disk(r).noSnapshots.Store(true)
	for len(s.files(r, "*.log")) < 2 || s.statusOf(r).DiskBytes < 70<<20 {
		s.churn()
	}
	s.disk(r).full.Store(true)
	s.stop(r)
	s.disk(r).noSnapshots.Store(false)
	s.start(r)
	s.awaitReady(r)
	s.wantValue("value")
}

// expectReturnToFullDisk stops the third replica while it has large keys. It runs meanwhile once those are small, and starts the replica with too little room for its own snapshot.
// One more key keeps its keptBytes.
func expectReturnToFullDisk(t *testing.T, keptBytes int, meanwhile func(s *testShard, missed uint64)) {
	const keys = 10
	s := startShard(t, roomy)
	s.serveAdmins()
	r, value, random := s.replicas()[2], make([]byte, 1<<20), rand.NewChaCha8([32]byte{})
	s.disk(r).noSnapshots.Store(true) // so that it has no segment to remove
	for i := range keys {
		_, _ = random.Read(value)
		s.mustPut(fmt.Sprint(i), string(value))
	}
	s.mustPut("kept", string(value[:keptBytes]))
	s.await("it to have the keys", func() bool { return s.statusOf(r).Keys == keys+1 })
	s.stop(r)
	for i := range keys {
		s.mustPut(fmt.Sprint(i), "small")
	}
	missed := s.statusOf(s.leader()).Applied
	s.beginHistoryAgain()
	s.await("the history to go", func() bool { return s.statusOf(s.leader()).Bytes < 1<<20 })
	meanwhile(s, missed)
	s.disk(r).free.Store(keys << 20 / 2)
	s.disk(r).full.Store(true)
	s.disk(r).noSnapshots.Store(false)
	s.start(r)
	s.await("the leader to drop the log", func() bool { return s.statusOf(s.leader()).FirstIndex > missed })
	s.awaitReady(r)
	s.wantValue("value")
}

func TestAReplicaOnAFullDiskTakesItsLeadersSmallerSnapshot(t *testing.T) {
	t.Parallel()
	expectReturnToFullDisk(t, 0, func(s *testShard, missed uint64) {
		keepsTheOld := func(peer *topology.Replica) bool {
			status := s.statusOf(peer)
			return status.FirstIndex <= missed || status.SnapshotBytes > 1<<20
		}
		for mib := 0; slices.ContainsFunc(s.replicas()[:2], keepsTheOld); mib++ {
			if mib == 100 {
				t.Fatal("a peer keeps its log")
			}
			s.churn()
			time.Sleep(time.Second) // since recent log is kept
		}
	})
}

// The log that it has missed is smaller than the snapshot, so the leader would keep that for ever.
func TestAnIdleLeaderGivesItsSnapshotToAReplicaOnAFullDisk(t *testing.T) {
	t.Parallel()
	expectReturnToFullDisk(t, 512<<10, func(*testShard, uint64) {})
}

func TestReplicasThatLoseTheirFilesWhileRunningSaveTheirState(t *testing.T) {
	for name, pattern := range map[string]string{"directory": "", "segments": "*.log", "snapshot": "*.snap"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startShard(t, roomy)
			s.mustPut("key", "value")
			for _, r := range s.replicas() {
				for _, name := range s.files(r, pattern) {
					s.must(os.RemoveAll(name))
				}
			}
			for _, r := range s.replicas() {
				s.await(r.ID+" to have whole files", func() bool { return s.opensWhole(r) })
			}
			for _, r := range s.replicas() {
				s.stop(r)
			}
			for _, r := range s.replicas() {
				s.start(r)
			}
			s.awaitReady(s.replicas()...)
			s.wantValue("value")
		})
	}
}

// opensWhole reports whether a copy of a replica's files has lost nothing.
func (s *testShard) opensWhole(r *topology.Replica) bool {
	copied := disk.NewMem(1)
	for _, name := range s.files(r, "*") {
		contents, _ := os.ReadFile(name)
		copied.SetContents(name, contents)
	}
	log, err := wal.Open(wal.Options{FS: copied, Dir: s.dataDir(r), Identity: wal.Identity{Cluster: s.cluster.ID, Shard: r.Shard.Name, Replica: r.RaftID}})
	s.must(err)
	return !log.Standing().Lost
}

func TestALeaderWhoseSnapshotIsDamagedKeepsItsDataWhileItRebuildsAPeer(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.mustPut("key", "value")
	wiped := s.follower()
	s.wipe(wiped)
	for _, r := range s.replicas() { // whichever leads
		for _, name := range s.files(r, "*.snap") {
			s.must(os.Truncate(name, disk.SectorBytes+1))
		}
	}
	s.start(wiped)
	s.awaitReady(s.replicas()...)
	s.wantValue("value")
	for _, r := range s.replicas() {
		if old := s.files(r, "*.old"); len(old) > 0 {
			t.Errorf("%v were set aside", old)
		}
	}
}

func TestAnUnreadableFileIsGivenUpOnlyWhileAMajorityHoldsTheData(t *testing.T) {
	t.Parallel()
	s := startShard(t, roomy)
	s.mustPut("key", "value")
	bad, peer := s.replicas()[0], s.replicas()[1]
	for _, r := range s.replicas() {
		s.stop(r)
	}
	s.serveAdmins()
	s.disk(bad).unreadable.Store(&s.files(bad, "*.log")[0])
	s.start(bad)
	s.start(peer)
	time.Sleep(12 * time.Second)
	if old, why := s.files(bad, "*.old"), s.statusOf(bad).Waiting; len(old) > 0 || !strings.Contains(why, "input/output") {
		t.Fatalf("with no leader it set %v aside, and says %q", old, why)
	}
	s.start(s.replicas()[2])
	s.awaitReady(bad)
	s.wantValue("value")
}
