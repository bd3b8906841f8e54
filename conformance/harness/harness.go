// Package harness runs real clusters for tests. It drives them as an outside
// script would: through `keyspace up`, `keyspace status --json` and signals.
//
// Methods fail the test instead of returning errors, so call them on the
// test's own goroutine.
package harness

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"example.com/keyspace.git/internal/commands/statustable"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

// Patience bounds every wait. It is long because tests share machines: it is no speed target.
const Patience = 60 * time.Second

// Options choose a cluster. The zero value is the default layout.
type Options struct {
	Config string      // the content of a cluster file
	Args   []string    // more flags for `keyspace up`, such as --no-restart
	Faults bool        // build with the fault switches
	TLS    *tls.Config // for Client, if Config turns TLS on
}

// A Cluster is a `keyspace up` that ends with the test.
type Cluster struct {
	Executable string
	Dir        string
	Port       int
	ConfigFile string   // empty for the default layout
	Env        []string // more variables for Run and Spawn

	t        testing.TB
	options  Options
	up       *Process
	etcdPort int    // the next for StartEtcd, which needs one range for all
	output   string // the file that takes what up and hand-started processes print
}

// Start runs a new cluster on free ports, and waits until it is ready.
func Start(t testing.TB, o Options) *Cluster {
	t.Helper()
	c := New(t, o)
	c.Up()
	return c
}

// New prepares a cluster's directory and ports, but starts nothing.
func New(t testing.TB, o Options) *Cluster {
	t.Helper()
	Cores(t, ClusterCores)
	port, reservation, err := host.ReservePorts()
	if err != nil {
		t.Fatal(err)
	}
	scratch := t.TempDir()
	c := &Cluster{
		Executable: Binary(t, o.Faults), Dir: filepath.Join(scratch, "cluster"), Port: port,
		t: t, options: o, output: filepath.Join(scratch, "output"),
	}
	if o.Config != "" {
		c.ConfigFile = filepath.Join(scratch, "cluster.yaml")
		c.must(os.WriteFile(c.ConfigFile, []byte(o.Config), 0o600))
	}
	t.Cleanup(func() {
		defer reservation.Close()
		if t.Failed() {
			c.ShowLogs(c.Dir)
			c.show(c.output)
		}
		c.KillAll()
		_ = host.Release(c.Dir) // nothing to free if the cluster never started
	})
	return c
}

// UpArgs returns the arguments with which Up runs the program.
func (c *Cluster) UpArgs() []string {
	args := []string{"up", "--dir", c.Dir, "--port", strconv.Itoa(c.Port)}
	if c.ConfigFile != "" {
		args = append(args, "--config", c.ConfigFile)
	}
	return append(args, c.options.Args...)
}

// Up runs `keyspace up` on the cluster's directory, and waits until it is ready.
func (c *Cluster) Up() {
	c.t.Helper()
	c.Launch()
	c.WaitReady()
}

// Launch runs `keyspace up` without waiting, and returns its process.
func (c *Cluster) Launch() *Process {
	c.t.Helper()
	c.up = c.Spawn(append([]string{c.Executable}, c.UpArgs()...)...)
	return c.up
}

// Stop interrupts `keyspace up`, and waits for it to exit cleanly.
func (c *Cluster) Stop() {
	c.t.Helper()
	c.up.Signal(syscall.SIGINT)
	c.must(c.up.Wait())
}

// KillAll sends SIGKILL to `keyspace up` and every process, and waits until they are gone.
func (c *Cluster) KillAll() {
	c.t.Helper()
	if c.up != nil {
		c.up.kill()
	}
	for deadline := time.Now().Add(Patience); ; time.Sleep(20 * time.Millisecond) {
		status, _ := c.TryStatus() // none if the cluster never started
		running := slices.DeleteFunc(Processes(status), func(p adminapi.ProcessStatus) bool { return p.PID == 0 })
		if len(running) == 0 {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("%s outlives SIGKILL", running[0].ID)
		}
		for _, p := range running {
			_ = syscall.Kill(p.PID, syscall.SIGKILL) // it may have gone since
		}
	}
}

// Run runs a command of the program to its end, and returns all that it printed.
func (c *Cluster) Run(args ...string) (string, error) {
	out, err := c.command(c.Executable, args...).CombinedOutput()
	return string(out), err
}

// TryStatus runs `keyspace status --json`. It may be called from any goroutine.
func (c *Cluster) TryStatus() (adminapi.Status, error) {
	var status adminapi.Status
	out, err := exec.Command(c.Executable, "status", "--dir", c.Dir, "--json").Output()
	if err == nil {
		err = json.Unmarshal(out, &status)
	}
	if !bytes.Contains(out, []byte(`"committing"`)) { // an earlier build, whose Healthy meant that
		for i := range status.Shards {
			status.Shards[i].Committing = status.Shards[i].Healthy
		}
	}
	return status, err
}

// Status runs `keyspace status --json`.
func (c *Cluster) Status() adminapi.Status {
	c.t.Helper()
	status, err := c.TryStatus()
	c.must(err)
	return status
}

// WaitFor returns the first status that satisfies ok.
func (c *Cluster) WaitFor(what string, ok func(adminapi.Status) bool) (status adminapi.Status) {
	c.t.Helper()
	var err error
	var satisfied bool
	Await(50*time.Millisecond, func() bool {
		status, err = c.TryStatus()
		satisfied = err == nil && ok(status)
		return satisfied || c.up != nil && c.up.failed()
	})
	if !satisfied {
		var table bytes.Buffer
		_ = statustable.Write(&table, status, true) // a buffer takes everything
		c.t.Fatalf("gave up waiting for %s (status error: %v)\n%s", what, err, &table)
	}
	return status
}

// WaitReady waits until every shard commits and every process is up and has recovered.
func (c *Cluster) WaitReady() adminapi.Status {
	c.t.Helper()
	return c.WaitFor("the cluster to be ready", adminapi.Status.Ready)
}

// Shard finds a shard in a status.
func Shard(status adminapi.Status, name string) adminapi.ShardStatus {
	return status.Shards[slices.IndexFunc(status.Shards, func(s adminapi.ShardStatus) bool { return s.Name == name })]
}

// Leader waits for a shard to commit, and returns its leader's ID.
func (c *Cluster) Leader(shard string) string {
	c.t.Helper()
	replicas := Shard(c.WaitFor(shard+" to commit", func(s adminapi.Status) bool { return Shard(s, shard).Committing }), shard).Replicas
	return replicas[slices.IndexFunc(replicas, func(r adminapi.ReplicaStatus) bool { return r.Role == "leader" })].ID
}

// Endpoints returns a shard's ports, or the unified ones for "".
func (c *Cluster) Endpoints(shard string) []string {
	c.t.Helper()
	if shard == "" {
		return c.Status().Endpoints
	}
	return Shard(c.Status(), shard).Endpoints
}

// Client returns a stock etcd client for a shard's ports, or the unified ones for "".
func (c *Cluster) Client(shard string) *clientv3.Client {
	c.t.Helper()
	return c.Dial(c.options.TLS, c.Endpoints(shard)...)
}

// Dial returns a stock etcd client that is closed when the test ends.
func (c *Cluster) Dial(config *tls.Config, endpoints ...string) *clientv3.Client {
	c.t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, TLS: config, Logger: zap.NewNop()})
	c.must(err)
	c.t.Cleanup(func() { _ = client.Close() }) // the test may have closed it
	return client
}

// Log returns what a process has logged.
func (c *Cluster) Log(id string) string {
	text, _ := os.ReadFile(filepath.Join(c.Dir, "logs", id+".log")) // it may have logged nothing
	return string(text)
}

// ShowLogs copies the end of each log in a machine's directory to the test's.
func (c *Cluster) ShowLogs(dir string) {
	names, _ := filepath.Glob(filepath.Join(dir, "logs", "*")) // the pattern is sound
	for _, name := range names {
		c.show(name)
	}
}

// show prints the end of a log, or the start of other output, where a panic has its cause.
func (c *Cluster) show(name string) {
	const shownBytes = 3000
	text, _ := os.ReadFile(name) // nothing to show if it is missing
	if filepath.Ext(name) == ".log" {
		text = text[max(0, len(text)-shownBytes):]
	}
	if len(text) > 0 {
		c.t.Logf("%s:\n%s", name, text[:min(len(text), shownBytes)])
	}
}

func (c *Cluster) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}
