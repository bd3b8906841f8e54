package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
	switches "example.com/keyspace.git/internal/replica/faults"
)

var (
	long      = flag.Bool("long", false, "play every scenario, not just those of the short form")
	rounds    = flag.Int("rounds", 1, "how many times each test plays its faults")
	rate      = flag.Int("rate", 300, "renewals a second on the shard under test")
	floodRate = flag.Int("flood", 2000, "events a second beside them")
	seed      = flag.Uint64("seed", 1, "decides the requests and the random faults")
	impatient = flag.Bool("impatient", false, "add clients that give half of their writes up, and keep asking for progress")
)

// TestMain runs two clusters at a time unless -parallel says otherwise: on a busy machine, one process cannot be
// the clients of many more. A cluster and its load need two cores, so with fewer than four it runs one.
func TestMain(m *testing.M) {
	if os.Getenv(proxyVariable) != "" {
		if err := runProxy(); err != nil {
			panic(err)
		}
		return
	}
	harness.ClusterCores = 2
	clusters := min(2, max(1, runtime.GOMAXPROCS(0)/2))
	if err := flag.Set("test.parallel", fmt.Sprint(clusters)); err != nil {
		panic(err)
	}
	m.Run()
}

// A layout chooses a stage. The zero value is three lease replicas, connected directly.
type layout struct {
	shard    string
	replicas int
	stripes  int
	machines string // a list for the cluster file, if there are several
	rate     int
	cores    int // that the cluster and its load need, if more than others
	mix      workload.Mix
	proxied  bool // the shard's replicas and routers talk through a network that can be cut
	aloof    bool // and there its routers cannot ask each other, so one that is cut off keeps its clients
	long     bool // only the long form plays it
	plain    bool // the build has no fault switches

	keepsHistory bool // the load compacts nothing
}

// A stage is a cluster with a recorded load on one shard, and a flood of events beside it.
type stage struct {
	*harness.Cluster
	layout
	t       testing.TB
	members []string // the shard's replicas
	routers []string // its lane's
	pids    map[string]int
	network *network
	load    *workload.Run
	dice    *rand.Rand

	stopFlood func()
	// calm holds the intervals in which no write may fail.
	calm [][2]time.Duration
}

func newStage(t testing.TB, l layout) *stage {
	l.shard, l.replicas, l.rate = cmp.Or(l.shard, "leases"), cmp.Or(l.replicas, 3), cmp.Or(l.rate, *rate)
	config := fmt.Sprintf("shards: [{name: leases, replicas: %d, stripes: %d}, events, {name: default, replicas: 1}]", l.replicas, max(l.stripes, 1))
	if l.shard == "events" && (l.replicas != 3 || l.stripes > 0) {
		config = fmt.Sprintf("shards: [leases, {name: events, replicas: %d, stripes: %d}, {name: default, replicas: 1}]", l.replicas, max(l.stripes, 1))
	}
	if l.machines != "" {
		config += "\nmachines: " + l.machines
	}
	s := &stage{
		Cluster: harness.Start(t, harness.Options{Config: config, Faults: !l.plain, Args: []string{"--no-restart", "--watch-progress-interval", "200ms"}}),
		layout:  l, t: t, routers: []string{l.shard + "-a", l.shard + "-b"}, pids: map[string]int{}, dice: rand.New(rand.NewPCG(*seed, uint64(l.replicas))),
	}
	status := s.Status()
	for _, r := range harness.Shard(status, l.shard).AllReplicas() {
		s.members = append(s.members, r.ID)
	}
	for _, p := range harness.Processes(status) {
		s.pids[p.ID] = p.PID
	}
	if l.proxied {
		s.kill(s.everyone()...)
		s.network = newNetwork(s)
		s.start(s.everyone()...)
		s.WaitReady()
	}
	var err error
	s.load, err = workload.Start(workload.Options{Endpoints: s.Endpoints(l.shard), Prefix: "/registry/" + l.shard + "/", Renewals: l.rate, Mix: l.mix, Stripes: l.stripes, Seed: *seed, Impatient: *impatient, KeepHistory: l.keepsHistory})
	s.must(err)
	t.Cleanup(s.load.Abandon)
	s.flood()
	s.serves()
	return s
}

// play runs a script on a new stage, and checks the history.
func play(t *testing.T, l layout, script func(*stage)) {
	if l.long && !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	harness.Cores(t, cmp.Or(l.cores, harness.ClusterCores))
	s := newStage(t, l)
	for range *rounds {
		script(s)
		s.WaitReady()
	}
	s.check()
}

// flood writes events in batches, and does not mind what becomes of them.
func (s *stage) flood() {
	const writers, batch, eventBytes, keys = 8, 25, 700, 100_000
	ctx, cancel := context.WithCancel(s.t.Context())
	var writing sync.WaitGroup
	s.stopFlood = func() { cancel(); writing.Wait() }
	client, due := s.Client("events"), time.Tick(time.Second*batch/time.Duration(*floodRate))
	for i := range byte(writers) {
		writing.Go(func() {
			noise, event, puts := rand.NewChaCha8([32]byte{i}), make([]byte, eventBytes), make([]clientv3.Op, batch)
			for n := 0; ctx.Err() == nil; n++ {
				<-due
				for j := range puts {
					_, _ = noise.Read(event) // it never fails
					puts[j] = clientv3.OpPut(fmt.Sprintf("/registry/events/flood-%d/%d", i, (n*batch+j)%(keys/writers)), string(event))
				}
				_, _ = client.Txn(ctx).Then(puts...).Commit()
			}
		})
	}
}

// check ends the load, and fails the test for each broken promise.
func (s *stage) check() *history.History {
	s.stopFlood()
	h, err := s.load.Finish()
	s.must(err)
	s.t.Log(h)
	for _, v := range h.Check() {
		s.t.Error(v)
	}
	for _, interval := range s.calm {
		if failed := h.Service(interval[0], interval[1]).Failed; len(failed) > 0 {
			s.t.Errorf("writes sent in %v failed: %v", interval, failed)
		}
	}
	if out, err := s.Run("check", "--dir", s.Dir, s.shard); err != nil {
		s.t.Errorf("the replicas are not alike: %v\n%s", err, out)
	}
	if s.t.Failed() { // with -artifacts, these outlive the test
		text, err := json.Marshal(h)
		s.must(err)
		dir := s.t.ArtifactDir()
		s.must(os.WriteFile(filepath.Join(dir, "history.json"), text, 0o600))
		s.must(os.CopyFS(filepath.Join(dir, "logs"), os.DirFS(filepath.Join(s.Dir, "logs"))))
	}
	return h
}

// seamlessly runs faults that must cost clients no error.
func (s *stage) seamlessly(faults func()) {
	s.servesEverywhere()
	from := s.load.Now()
	faults()
	s.calm = append(s.calm, [2]time.Duration{from, s.load.Now()})
	// Later faults must not catch these writes still in flight.
	s.servesEverywhere()
}

// serves waits until a write sent from now on is acknowledged, then lets the load run a little.
func (s *stage) serves() {
	s.t.Helper()
	now := s.load.Now()
	s.eventually("a write is acknowledged", func() bool { return s.load.WroteSince(now) })
	time.Sleep(300 * time.Millisecond)
}

// servesEverywhere waits until each router answers a linearizable read.
func (s *stage) servesEverywhere() {
	s.t.Helper()
	s.serves()
	for _, endpoint := range s.Endpoints(s.shard) {
		s.eventually(endpoint+" is healthy", func() bool { return answersOK(endpoint, "/health") })
	}
}

// waits requires that no write is acknowledged for a while.
func (s *stage) waits(why string) {
	s.t.Helper()
	now := s.load.Now()
	time.Sleep(3500 * time.Millisecond) // past the 3 s after which routers refuse
	if s.load.WroteSince(now) {
		s.t.Errorf("a write was acknowledged although %s", why)
	}
}

func (s *stage) eventually(what string, ok func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(harness.Patience); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			table, _ := s.Run("status", "--dir", s.Dir) // the output has any error
			s.t.Fatalf("at %v, gave up waiting until %s\n%s", s.load.Now(), what, table)
		}
	}
}

func (s *stage) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *stage) everyone() []string { return slices.Concat(s.members, s.routers) }

func (s *stage) leader() string { return s.Leader(s.shard) }

// cast returns the replicas, the leader first.
func (s *stage) cast() []string {
	leader := s.leader()
	return append([]string{leader}, without(s.members, leader)...)
}

func without(ids []string, unwanted ...string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(unwanted, id) })
}

func (s *stage) replica(id string) adminapi.ReplicaStatus {
	return harness.Shard(s.Status(), s.shard).AllReplicas()[slices.Index(s.members, id)]
}

// home returns the directory that a process is started from.
func (s *stage) home(id string) string {
	if s.network != nil {
		return s.network.view(id)
	}
	return s.Dir
}

func (s *stage) signal(sig syscall.Signal, ids ...string) {
	s.t.Helper()
	s.t.Logf("%v: %v %v", s.now(), sig, ids)
	for _, id := range ids {
		s.must(syscall.Kill(s.pids[id], sig))
	}
}

func (s *stage) now() time.Duration {
	if s.load == nil {
		return 0
	}
	return s.load.Now().Round(time.Millisecond)
}

func (s *stage) kill(ids ...string) {
	s.t.Helper()
	s.end(syscall.SIGKILL, ids...)
}

func (s *stage) end(sig syscall.Signal, ids ...string) {
	s.t.Helper()
	s.signal(sig, ids...)
	s.WaitFor("processes to end", func(status adminapi.Status) bool {
		return !slices.ContainsFunc(ids, func(id string) bool { return harness.Find(status, id).PID != 0 })
	})
}

func (s *stage) start(ids ...string) {
	s.t.Helper()
	s.t.Logf("%v: start %v", s.now(), ids)
	status := s.Status()
	for _, id := range ids {
		argv := harness.Find(status, id).Argv
		argv[slices.Index(argv, s.Dir)] = s.home(id)
		s.Spawn(argv...)
	}
	s.WaitFor("processes to start", func(status adminapi.Status) bool {
		for _, id := range ids {
			s.pids[id] = harness.Find(status, id).PID
		}
		return !slices.ContainsFunc(ids, func(id string) bool { return s.pids[id] == 0 })
	})
}

// flip turns a replica's given fault switches on, and its others off.
func (s *stage) flip(id string, on ...switches.Switch) {
	s.t.Helper()
	s.t.Logf("%v: %s has %v", s.now(), id, on)
	s.must(switches.For(filepath.Join(s.Dir, "run"), s.dataDir(id)).Set(on...))
}
