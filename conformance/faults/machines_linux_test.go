package faults

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A yard is several `keyspace host` with TLS, each in a network namespace of its own, and recorded loads on them.
type yard struct {
	*harness.Cluster // only runs programs
	t                *testing.T
	machines         []*machine
	tls              *tls.Config
	dice             *rand.Rand
	began            time.Time
	loads            map[string]*workload.Run
}

type machine struct {
	number                      int
	off                         bool // its power has been cut
	name, address, dir, program string
	namespace                   string // the pid of a process that holds it
	host                        *harness.Process
}

// newYard has five machines that are alike.
func newYard(t *testing.T, program, shards string) *yard {
	return newYardOf(t, program, shards, make([]string, 5))
}

// newYardOf takes more settings for each machine. It needs the test to have a network of its own: go test -exec 'unshare -rn'.
func newYardOf(t *testing.T, program, shards string, machines []string) *yard {
	if links, err := net.Interfaces(); err != nil || len(links) > 1 || !*long {
		t.Skip("runs with -long and -exec 'unshare -rn'")
	}
	harness.Cores(t, 8)
	y := &yard{t: t, dice: rand.New(rand.NewPCG(*seed, 5)), began: time.Now(), loads: map[string]*workload.Run{}}
	y.sh("ip link set lo up; ip link add yard address 02:00:00:00:01:00 type bridge; ip addr add 10.9.0.100/24 dev yard; ip link set yard up")
	t.Cleanup(func() {
		y.sh("ip link del yard; for i in $(seq %d); do ip link del port$i || true; done", len(machines))
	})
	y.Cluster = harness.New(t, harness.Options{Config: "#"})
	if program == "" {
		program = y.Executable
	}
	text := fmt.Sprintf("tls: {dir: %s/certs}\nshards: %s\nmachines:\n", y.Dir, shards)
	for i := 1; i <= len(machines); i++ {
		name := fmt.Sprint("m", i)
		m := &machine{number: i, name: name, address: fmt.Sprint("10.9.0.", i), dir: filepath.Join(y.Dir, name, "keyspace"), program: filepath.Join(y.Dir, name+".program")}
		y.plugIn(m)
		y.addDisk(m)
		y.install(m, program)
		y.machines = append(y.machines, m)
		text += fmt.Sprintf("  - {name: %s, address: %s, memory: 8GiB, %s}\n", m.name, m.address, machines[i-1])
	}
	y.must(os.WriteFile(y.ConfigFile, []byte(text), 0o600))
	y.sh("%s plan %s; %[1]s certs --config %[2]s --out %s/certs", program, y.ConfigFile, y.Dir)
	var err error
	y.tls, err = transport.TLSInfo{TrustedCAFile: y.cert("ca.crt"), CertFile: y.cert("client-kube-apiserver.crt"), KeyFile: y.cert("client-kube-apiserver.key")}.ClientConfig()
	y.must(err)
	t.Cleanup(func() {
		for _, m := range y.machines {
			if t.Failed() { // with -artifacts, these outlive the test
				_ = os.CopyFS(filepath.Join(t.ArtifactDir(), m.name), os.DirFS(filepath.Join(m.dir, "logs"))) // it may have been wiped
			}
			m.forget()
		}
	})
	for _, m := range y.machines {
		y.boot(m, "--init")
	}
	y.ready()
	return y
}

func (y *yard) must(err error) {
	y.t.Helper()
	if err != nil {
		y.t.Fatal(err)
	}
}

func (y *yard) run(argv ...string) {
	y.t.Helper()
	if out, err := exec.Command(argv[0], argv[1:]...).CombinedOutput(); err != nil {
		y.t.Fatalf("%v: %v\n%s", argv, err, out)
	}
}

func (y *yard) sh(format string, args ...any) { y.run("sh", "-ec", fmt.Sprintf(format, args...)) }

func (y *yard) in(m *machine, format string, args ...any) {
	y.run("nsenter", "-n", "-t", m.namespace, "sh", "-ec", fmt.Sprintf(format, args...))
}

func (y *yard) cert(name string) string { return filepath.Join(y.Dir, "certs", name) }

func (y *yard) install(m *machine, program string) {
	y.sh("mkdir -p %s; install %s %s", y.Dir, program, m.program)
}

// admin returns an administrator's command line.
func (y *yard) admin(args ...string) []string {
	return slices.Concat([]string{y.machines[0].program}, args, []string{"--config", y.ConfigFile, "--cert", y.cert("admin-operator.crt"), "--key", y.cert("admin-operator.key")})
}

func (y *yard) note(args ...any) {
	y.t.Helper()
	y.t.Log(append([]any{time.Since(y.began).Round(time.Millisecond), time.Now().Format("15:04:05.000")}, args...)...)
}

func (y *yard) ready() (status adminapi.Status) {
	y.t.Helper()
	for deadline := time.Now().Add(2 * harness.Patience); ; time.Sleep(200 * time.Millisecond) {
		argv := y.admin("status", "--json")
		out, _ := exec.Command(argv[0], argv[1:]...).Output() // then it does not parse
		status = adminapi.Status{}
		err := json.Unmarshal(out, &status)
		for i, s := range status.Shards { // a released build says only that
			status.Shards[i].Committing = s.Committing || s.Healthy
		}
		if err == nil && status.Ready() {
			y.note("ready")
			return status
		}
		if time.Now().After(deadline) {
			table, _ := y.Run(y.admin("status", "--all")[1:]...) // the output has any error
			y.t.Fatal("the cluster does not get ready\n", table)
		}
	}
}

func (y *yard) boot(m *machine, more ...string) {
	y.note("boot", m.name, more)
	y.restorePower(m)
	m.host = y.Spawn(append([]string{"nsenter", "-n", "-t", m.namespace, m.program, "host", "--config", y.ConfigFile, "--machine", m.name, "--dir", m.dir}, more...)...)
}

// pids returns the processes that the machine's supervisor has started, and its own.
func (m *machine) pids() (pids []int) {
	files, _ := filepath.Glob("/proc/[0-9]*/cmdline") // the pattern is sound
	for _, file := range files {
		line, _ := os.ReadFile(file) // it may have ended
		if slices.Contains(strings.Split(string(line), "\x00"), m.dir) {
			pid, _ := strconv.Atoi(filepath.Base(filepath.Dir(file))) // it is digits
			pids = append(pids, pid)
		}
	}
	return pids
}

func signalAll(sig syscall.Signal, pids []int) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, sig) // it may have ended
	}
}

func (m *machine) crash() {
	for pids := m.pids(); len(pids) > 0; pids = m.pids() {
		signalAll(syscall.SIGKILL, pids)
		for slices.ContainsFunc(pids, hasFiles) {
			time.Sleep(20 * time.Millisecond)
		}
	}
}

// hasFiles is false once a process's last thread has ended, even if nobody has waited for it.
func hasFiles(pid int) bool {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	return err == nil && (!strings.Contains(string(status), "State:\tZ") || !strings.Contains(string(status), "Threads:\t1\n"))
}

func (y *yard) shutDown(m *machine) {
	m.host.Signal(syscall.SIGTERM)
	y.must(m.host.Wait())
	y.syncDisk(m)
	y.cutPower(m)
}

// filter drops the packets that match, until the function that it returns is called.
func (y *yard) filter(m *machine, hook, match string) func() {
	y.note("drop at", m.name, hook, match)
	y.in(m, "nft 'add table ip cut; add chain ip cut c { type filter hook %s priority 0; }; add rule ip cut c %s drop'", hook, match)
	return func() { y.in(m, "nft delete table ip cut") }
}

// harm begins a fault that loses no data, and returns what mends it.
func (y *yard) harm(m *machine) (mend func()) {
	other := y.machines[y.dice.IntN(len(y.machines))]
	switch y.dice.IntN(11) {
	case 0:
		y.note("cut the power of", m.name)
		y.cutPower(m)
		return func() { y.boot(m) }
	case 1, 2:
		y.note("shut down", m.name)
		y.shutDown(m)
		return func() { y.boot(m) }
	case 3, 4:
		pids := m.pids()
		if some := y.dice.IntN(2) == 0; some {
			pids = slices.DeleteFunc(pids, func(pid int) bool { return pid%2 == 0 })
		}
		y.note("pause", len(pids), "processes of", m.name)
		signalAll(syscall.SIGSTOP, pids)
		return func() { signalAll(syscall.SIGCONT, pids) }
	case 5:
		return y.filter(m, "input", "iifname eth0")
	case 6:
		return y.filter(m, "output", "oifname eth0 ip daddr != 10.9.0.100")
	case 7:
		return y.filter(m, "input", "ip saddr 10.9.0.100")
	case 8:
		return y.filter(m, "input", "ip saddr "+other.address)
	case 9:
		y.note("crash", m.name)
		m.crash()
		return func() { y.boot(m) }
	}
	y.note("narrow the link of", m.name)
	y.in(m, "tc qdisc add dev eth0 root tbf rate 8mbit burst 64k latency 100ms")
	return func() { y.in(m, "tc qdisc del dev eth0 root") }
}

// storm keeps up to two machines harmed, and leaves all mended.
func (y *yard) storm(steps int, machines []*machine) {
	mends := map[*machine]func(){}
	var harmed []*machine
	for step := 0; step < steps || len(harmed) > 0; step++ {
		time.Sleep(time.Duration(300+y.dice.IntN(2500)) * time.Millisecond)
		if m := machines[y.dice.IntN(len(machines))]; step < steps && len(harmed) < 2 && !slices.Contains(harmed, m) {
			mends[m], harmed = y.harm(m), append(harmed, m)
			continue
		}
		y.note("mend", harmed[0].name)
		mends[harmed[0]]()
		booted := harmed[0]
		for harmed = harmed[1:]; len(booted.pids()) < 3; { // until its supervisor heeds signals
			time.Sleep(50 * time.Millisecond)
		}
	}
	y.ready()
}

func (y *yard) load(shard, prefix string, o workload.Options) {
	status := y.ready()
	s := harness.Shard(status, shard)
	o.Endpoints, o.Narrow, o.Stripes, o.TLS = s.Endpoints, status.Endpoints, cmp.Or(o.Stripes, s.Stripes), y.tls
	o.Prefix, o.Renewals, o.Mix, o.Seed, o.Impatient = prefix, *rate, workload.Varied, *seed, *impatient
	load, err := workload.Start(o)
	y.must(err)
	y.t.Cleanup(load.Abandon)
	y.loads[prefix] = load
	y.note("load", prefix)
}

func (y *yard) check() map[string]*history.History {
	histories := map[string]*history.History{}
	for prefix, load := range y.loads {
		h, err := load.Finish()
		y.must(err)
		y.note(prefix, h, h.Service(0, load.Now()), h.Lists())
		histories[prefix] = h
	}
	for prefix, h := range histories {
		violations := h.Check()
		for _, v := range violations {
			y.t.Error(prefix, v)
		}
		if len(violations) > 0 {
			text, err := json.Marshal(h)
			y.must(err)
			y.must(os.WriteFile(filepath.Join(y.t.ArtifactDir(), filepath.Base(prefix)+".json"), text, 0o600))
		}
	}
	y.ready()
	y.run(y.admin("check")...)
	return histories
}

const yardShards = "[leases, {name: events, stripes: 3}]"

// Each round has a storm in which one machine's disk is emptied or put back from a sealed copy, and then all lose power.
func TestMachinesFail(t *testing.T) {
	y := newYard(t, "", yardShards)
	y.load("leases", "/registry/leases/", workload.Options{})
	y.load("events", "/registry/events/", workload.Options{})
	for range *rounds {
		m := y.machines[y.dice.IntN(len(y.machines))]
		y.shutDown(m)
		y.sh("cp -a --sparse=always %s %[1]s.old", m.dir)
		y.boot(m)
		y.ready()
		y.storm(8, y.machines)
		y.shutDown(m)
		if y.sh("rm -r %s; mv %[1]s.old %[1]s", m.dir); y.dice.IntN(3) == 0 {
			y.note("empty", m.name)
			y.sh("rm -r %s", m.dir)
		}
		y.boot(m)
		y.storm(8, slices.DeleteFunc(slices.Clone(y.machines), func(other *machine) bool { return other == m }))
	}
	y.blackOut()
	y.ready()
	y.check()
}

// flood has many clients rewrite keys under a prefix as fast as they can, beside a watcher of it all. It returns what ends that.
func (y *yard) flood(shard, prefix string, writers, size int) (stop func()) {
	ctx, cancel := context.WithCancel(y.t.Context())
	var flooding sync.WaitGroup
	client := y.Dial(y.tls, harness.Shard(y.ready(), shard).Endpoints...)
	for i := range writers {
		flooding.Go(func() {
			noise, value := rand.NewChaCha8([32]byte{byte(i), byte(i >> 8)}), make([]byte, size)
			for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
				_, _ = noise.Read(value)                                     // it never fails
				_, _ = client.Put(ctx, fmt.Sprint(prefix, i), string(value)) // it may be refused
			}
		})
	}
	watcher := y.Dial(y.tls, client.Endpoints()...)
	flooding.Go(func() {
		for ctx.Err() == nil {
			for range watcher.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithPrevKV()) {
			}
		}
	})
	return func() { cancel(); flooding.Wait() }
}

// The recorded clients share a tenant with a flood that the links cannot carry, so they are refused too. Snapshots come often.
func TestMachinesAreOverloaded(t *testing.T) {
	y := newYard(t, "", yardShards)
	y.load("leases", "/registry/leases/", workload.Options{})
	y.load("events", "/registry/events/shop/", workload.Options{})
	stop := y.flood("events", "/registry/events/shop/flood/", 1500, 4<<10)
	defer stop()
	for range *rounds {
		for _, m := range y.machines {
			y.in(m, "tc qdisc add dev eth0 root tbf rate 100mbit burst 256k latency 50ms")
		}
		time.Sleep(15 * time.Second)
		for _, m := range y.machines {
			y.in(m, "tc qdisc del dev eth0 root")
		}
		y.storm(6, y.machines)
		m := y.machines[y.dice.IntN(len(y.machines))]
		y.note("empty", m.name)
		y.cutPower(m)
		y.must(os.RemoveAll(m.dir))
		y.boot(m)
		y.ready()
	}
	stop()
	if h := y.check()["/registry/events/shop/"]; h.Service(0, time.Hour).Failed[rpctypes.ErrTooManyRequests.Error()] == 0 {
		t.Error("no recorded write was refused for overload")
	}
}

func TestMachinesAreSplit(t *testing.T) {
	y := newYard(t, "", yardShards)
	y.load("default", "/stays/", workload.Options{KeepHistory: true})
	y.load("default", "/moves/", workload.Options{KeepHistory: true, LeftBehind: leftBehind(y.machines[0].dir)})
	defer y.flood("default", "/moves/", 50, 1<<10)()
	y.storm(4, y.machines)
	y.note("split")
	y.run(y.Executable, "split", "/moves/", "moved", "--dir", y.machines[0].dir)
	y.sh("cp %s/cluster.yaml %s", y.machines[0].dir, y.ConfigFile)
	y.ready()
	y.storm(6, y.machines)
	y.check()
}

// A backup is taken under load, and restored into another number of stripes.
func TestMachinesAreRestored(t *testing.T) {
	y := newYard(t, "", yardShards)
	y.load("leases", "/registry/leases/", workload.Options{})
	y.load("events", "/registry/events/", workload.Options{})
	y.storm(4, y.machines)
	backup, began := filepath.Join(y.Dir, "backup"), map[string]time.Duration{}
	for prefix, load := range y.loads {
		began[prefix] = load.Now()
	}
	y.run(y.admin("backup", backup)...)
	y.run(y.Executable, "verify", backup)
	histories := y.check()

	text, err := os.ReadFile(y.ConfigFile)
	y.must(err)
	unplanned, _, _ := strings.Cut(string(text), "# Written by")
	y.must(os.WriteFile(y.ConfigFile, []byte(strings.Replace(unplanned, "stripes: 3", "stripes: 2", 1)), 0o600))
	y.run(y.Executable, "plan", y.ConfigFile)
	for _, m := range y.machines {
		y.cutPower(m)
		y.must(os.RemoveAll(m.dir))
	}
	for _, m := range y.machines {
		y.boot(m, "--restore", backup)
	}
	client := y.Dial(y.tls, y.ready().Endpoints...)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	for prefix, load := range y.loads {
		copied, err := load.Copy(ctx, client)
		y.must(err)
		y.note(prefix, len(copied), "keys were restored")
		if err := histories[prefix].CheckCopy(copied, began[prefix]); err != nil {
			t.Error(prefix, err)
		}
	}
	y.load("leases", "/registry/leases/", workload.Options{})
	y.load("events", "/registry/events/", workload.Options{})
	y.storm(4, y.machines)
	y.check()
}

func TestMachinesAreUpgraded(t *testing.T) {
	y := newYard(t, harness.Release(t, harness.RollingRelease), "[{name: leases, replicas: 5}, events]")
	y.load("leases", "/registry/leases/", workload.Options{})
	y.load("events", "/registry/events/", workload.Options{})
	time.Sleep(10 * time.Second)
	for _, m := range y.machines {
		y.install(m, y.Executable)
	}
	y.note("upgrade")
	y.run(y.admin("restart")...)
	for _, m := range y.machines {
		y.ready()
		y.shutDown(m)
		y.boot(m)
	}
	y.ready()
	y.storm(8, y.machines)
	y.check()
}
