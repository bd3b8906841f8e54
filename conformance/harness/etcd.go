package harness

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"example.com/keyspace.git/internal/host"
)

const etcdutl = "go.etcd.io/etcd/etcdutl/v3"

// tool returns a program that the conformance module names as a tool, built if need be.
func (c *Cluster) tool(name string) string {
	c.t.Helper()
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "example.com/keyspace.git/conformance").Output()
	c.must(err)
	path, err := exec.Command("go", "-C", strings.TrimSpace(string(dir)), "tool", "-n", name).Output()
	c.must(err)
	return strings.TrimSpace(string(path))
}

// EtcdProgram returns the etcd that the conformance module names.
func (c *Cluster) EtcdProgram() string { return c.tool("go.etcd.io/etcd/server/v3") }

// StartEtcd runs an empty etcd of one member beside the cluster, and returns its
// endpoint. If bump is not 0, etcdutl first raises its revision by that much.
// ETCD names another build to use where there is no bump.
func (c *Cluster) StartEtcd(bump int64, flags ...string) string {
	c.t.Helper()
	if bump == 0 {
		return c.startEtcd(nil, flags)
	}
	return c.startEtcd([]string{c.saveEtcd(c.StartEtcd(0)), "--mark-compacted", fmt.Sprint("--bump-revision=", bump)}, flags)
}

// RestoreEtcd is StartEtcd for an etcd that etcdutl makes from a snapshot.
func (c *Cluster) RestoreEtcd(snapshot string) string {
	c.t.Helper()
	return c.startEtcd([]string{snapshot}, nil)
}

// startEtcd first runs `etcdutl snapshot restore` with the arguments in restore, if there are any.
func (c *Cluster) startEtcd(restore, flags []string) string {
	c.t.Helper()
	if c.etcdPort == 0 {
		first, reservation, err := host.ReservePorts()
		c.must(err)
		c.t.Cleanup(func() { _ = reservation.Close() })
		c.etcdPort = first
	}
	port := c.etcdPort
	c.etcdPort += 2
	dir, endpoint := filepath.Join(c.t.TempDir(), "etcd"), fmt.Sprint("127.0.0.1:", port)
	peer := fmt.Sprint("http://127.0.0.1:", port+1)
	member := []string{"--data-dir=" + dir, "--name=m", "--initial-cluster=m=" + peer, "--initial-advertise-peer-urls=" + peer}
	program := os.Getenv("ETCD")
	if program == "" || restore != nil {
		program = c.EtcdProgram()
	}
	if restore != nil {
		c.must(c.Spawn(slices.Concat([]string{c.tool(etcdutl), "snapshot", "restore"}, restore, member)...).Wait())
	}
	c.runEtcd(endpoint, slices.Concat([]string{program}, member, flags, []string{
		"--listen-peer-urls=" + peer, "--listen-client-urls=http://" + endpoint, "--advertise-client-urls=http://" + endpoint,
		"--quota-backend-bytes=8589934592", "--log-level=error",
	}))
	return endpoint
}

// A runningEtcd is what StopEtcd needs of one that StartEtcd has started.
type runningEtcd struct {
	beside  *Cluster
	process *Process
}

// etcds has a runningEtcd for each endpoint, since several clusters may use one.
var etcds sync.Map

func (c *Cluster) runEtcd(endpoint string, argv []string) {
	c.t.Helper()
	etcds.Store(endpoint, runningEtcd{c, c.Spawn(argv...)})
	ctx, cancel := context.WithTimeout(c.t.Context(), Patience)
	defer cancel()
	_, err := c.Dial(nil, endpoint).Get(ctx, "health")
	c.must(err)
}

// StopEtcd ends the etcd at an endpoint of StartEtcd with a signal. It returns what starts that etcd again, with its data.
func StopEtcd(endpoint string, signal syscall.Signal) (restart func()) {
	found, _ := etcds.Load(endpoint)
	e := found.(runningEtcd)
	e.process.Signal(signal)
	_ = e.process.Wait() // which reports the signal
	return func() { e.beside.runEtcd(endpoint, e.process.cmd.Args) }
}

func (c *Cluster) saveEtcd(endpoint string) (file string) {
	c.t.Helper()
	file = filepath.Join(c.t.TempDir(), "empty.db")
	stream, err := c.Dial(nil, endpoint).Snapshot(c.t.Context())
	c.must(err)
	defer stream.Close()
	content, err := io.ReadAll(stream)
	c.must(err)
	c.must(os.WriteFile(file, content, 0o600))
	return file
}
