package faults

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	switches "example.com/keyspace.git/internal/replica/faults"
	"example.com/keyspace.git/internal/replica/wal"
)

func (s *stage) dataDir(id string) string { return filepath.Join(s.home(id), "data", id) }

func (s *stage) files(id, pattern string) []string {
	names, err := filepath.Glob(filepath.Join(s.dataDir(id), pattern))
	s.must(err)
	return names
}

// reboot makes dead replicas lose what a machine's restart loses, apart from unsynced writes.
func (s *stage) reboot(ids ...string) {
	cluster, err := topology.Load(filepath.Join(s.Dir, "cluster.yaml"))
	s.must(err)
	for _, id := range ids {
		s.t.Logf("%v: reboot %s", s.now(), id)
		s.must(wal.RemoveMachineWitness(wal.Identity{Cluster: cluster.ID, Shard: cluster.Replica(id).Shard.Name, Replica: cluster.Replica(id).RaftID}, s.dataDir(id)))
	}
}

// A spoiler is called while a replica's files are sound, and returns what spoils them once it is dead.
type spoiler struct {
	name    string
	prepare func(s *stage, id string) (spoil func())
}

var (
	emptyDisk = spoiler{"empty", func(s *stage, id string) func() {
		return func() { s.must(os.RemoveAll(s.dataDir(id))) }
	}}
	oldDisk = spoiler{"old", func(s *stage, id string) func() {
		old := filepath.Join(s.t.TempDir(), "old")
		s.kill(id)
		s.must(os.CopyFS(old, os.DirFS(s.dataDir(id))))
		s.start(id)
		return func() {
			s.must(os.RemoveAll(s.dataDir(id)))
			s.must(os.Rename(old, s.dataDir(id)))
		}
	}}
	// damagedDisk changes a byte in the midst of what the log holds.
	damagedDisk = spoiler{"damaged", func(s *stage, id string) func() {
		return func() {
			name := slices.Max(s.files(id, "*.log"))
			log, err := os.ReadFile(name)
			s.must(err)
			at := len(strings.TrimRight(string(log), "\x00")) / 2
			for log[at] == 0 { // padding
				at--
			}
			log[at] ^= 0x10
			s.must(os.WriteFile(name, log, 0o600))
		}
	}}
	spoilers = []spoiler{emptyDisk, oldDisk, damagedDisk}

	rebooted = mishap{name: "rebooted", begin: func(s *stage, id string) func() {
		s.kill(id)
		s.reboot(id)
		return func() { s.start(id) }
	}}
)

func TestBadDiskIsRebuilt(t *testing.T) {
	play(t, layout{}, func(s *stage) {
		for _, bad := range spoilers {
			victim := s.leader()
			s.seamlessly(func() {
				spoil := bad.prepare(s, victim)
				s.WaitReady()
				s.serves()
				s.kill(victim)
				spoil()
				s.start(victim)
				s.WaitReady()
			})
			if bad.name == damagedDisk.name && !strings.Contains(s.Log(victim), "offset") {
				s.t.Errorf("%s does not say where the damage is", victim)
			}
		}
	})
}

// A bare majority acknowledges writes. One of them dies for now, and another
// comes back without those writes. With the replicas that never had them it
// would make a majority, which must not serve.
func TestShardWaitsForTheOnlyCopy(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name   string
		layout layout
		bad    spoiler
		reboot bool
	}{
		{"empty", layout{}, emptyDisk, false},
		{"old", layout{long: true}, oldDisk, false},
		{"old after a reboot", layout{}, oldDisk, true},
		{"damaged after a reboot", layout{long: true}, damagedDisk, true},
		{"old after a reboot, of five", layout{replicas: 5, long: true}, oldDisk, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			play(t, c.layout, func(s *stage) {
				behind, forgetful, holders := s.members[:s.replicas/2], s.members[s.replicas/2], s.members[s.replicas/2+1:]
				spoil := c.bad.prepare(s, forgetful)
				s.WaitReady()
				s.kill(behind...)
				s.serves()
				s.kill(without(s.members, behind...)...)
				if spoil(); c.reboot {
					s.reboot(forgetful)
				}
				s.start(without(s.members, holders...)...)
				s.waits("only dead replicas hold the latest writes")
				s.saysItWaits(forgetful, holders[0])
				s.start(holders...)
				s.servesEverywhere()
			})
		})
	}
}

func (s *stage) saysItWaits(recovering, awaited string) {
	s.eventually("status says what "+recovering+" waits for", func() bool {
		r := s.replica(recovering)
		return r.Role == "recovering" && strings.Contains(r.Problem, awaited)
	})
	if harness.Shard(s.Status(), s.shard).Healthy {
		s.t.Error("a shard that waits is called healthy")
	}
	s.eventually("status gives the override", func() bool {
		table, _ := s.Run("status", "--dir", s.Dir) // the output has any error
		return strings.Contains(table, "keyspace recover")
	})
}

// With one follower paused, the other's disk decides whether there is a majority.
func TestFailingDiskAcknowledgesNothing(t *testing.T) {
	play(t, layout{}, func(s *stage) {
		for _, fault := range []switches.Switch{switches.FailSync, switches.HangSync} {
			cast := s.cast()
			s.signal(syscall.SIGSTOP, cast[1])
			s.flip(cast[2], fault)
			s.waits("no majority can sync")
			s.flip(cast[2])
			s.servesEverywhere()
			s.signal(syscall.SIGCONT, cast[1])
			s.WaitReady()
		}
	})
}

// The leader's disk fills, it restarts while still full, and it needs only free space.
func TestFullDisk(t *testing.T) {
	play(t, layout{}, func(s *stage) {
		full, client, ballast := s.leader(), s.Client(s.shard), make([]byte, 256<<10)
		s.seamlessly(func() {
			s.flip(full, switches.DiskFull)
			s.eventually(full+" runs out of space", func() bool {
				_, _ = rand.Read(ballast)                                                       // it never fails
				_, _ = client.Put(s.t.Context(), "/registry/leases/ballast/x", string(ballast)) // another follows a refused one
				return strings.Contains(s.replica(full).Problem, "no space")
			})
			s.serves()
			s.kill(full)
			s.start(full)
			s.serves()
			s.flip(full)
			s.WaitReady()
		})
	})
}
