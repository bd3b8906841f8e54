package operate

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

// A fleet is several `keyspace host` on loopback. Its Cluster only lends ports and runs commands.
type fleet struct {
	*harness.Cluster
	t     *testing.T
	hosts map[string]*harness.Process
}

func newFleet(t *testing.T) *fleet {
	f := &fleet{harness.New(t, harness.Options{Config: small}), t, map[string]*harness.Process{}}
	text := fmt.Sprintf("port: %d\n%smachines:\n", f.Port, small)
	for _, name := range []string{"a", "b", "c"} {
		text += machine(name)
	}
	write(t, f.ConfigFile, text)
	return f
}

func machine(name string) string { return "  - {name: " + name + ", address: 127.0.0.1}\n" }

func (f *fleet) args(name string, more ...string) []string {
	return append([]string{"host", "--config", f.ConfigFile, "--machine", name, "--dir", filepath.Join(f.Dir, name)}, more...)
}

func (f *fleet) start(name string, more ...string) {
	p := f.Spawn(append([]string{f.Executable}, f.args(name, more...)...)...)
	f.hosts[name] = p
	f.t.Cleanup(func() { // before the harness kills it, which would leave its processes behind
		p.Signal(syscall.SIGTERM)
		check(f.t, p.Wait())
		if f.t.Failed() {
			f.ShowLogs(filepath.Join(f.Dir, name))
		}
		_ = host.Release(filepath.Join(f.Dir, name)) // the test may have wiped it
	})
	f.waitUntil(name+" to start", func() bool {
		cluster, err := topology.Load(filepath.Join(f.Dir, name, "cluster.yaml"))
		own, _ := topology.Load(f.ConfigFile) // which may give it a new address
		return err == nil && slices.ContainsFunc([]*topology.Cluster{cluster, own}, func(c *topology.Cluster) bool {
			return c != nil && c.Machine(name) != nil && listening(c.Machine(name).AdminAddress)
		})
	})
}

func listening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func (f *fleet) stop(name string) {
	f.hosts[name].Signal(syscall.SIGTERM)
	check(f.t, f.hosts[name].Wait())
}

func (f *fleet) waitReady() (status adminapi.Status) {
	f.t.Helper()
	if !harness.Await(50*time.Millisecond, func() bool {
		status = adminapi.Status{} // or a problem that has gone would stay
		check(f.t, json.Unmarshal([]byte(run(f.t, f.Cluster, "status", "--config", f.ConfigFile, "--json")), &status))
		return status.Ready()
	}) {
		f.t.Fatal(run(f.t, f.Cluster, "status", "--config", f.ConfigFile))
	}
	return status
}

func TestMachines(t *testing.T) {
	const key = "/registry/leases/a"
	f := newFleet(t)
	refused(t, f.Cluster, "run `keyspace plan", f.args("a", "--init")...)
	run(t, f.Cluster, "plan", f.ConfigFile)
	refused(t, f.Cluster, `no machine named "z"`, f.args("z")...)
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	client := f.Dial(nil, f.waitReady().Endpoints...)
	put(t, client, key, "1")

	// A machine that has lost its disk must not be founded again. It rebuilds.
	f.stop("c")
	refused(t, f.Cluster, "leave out --init", f.args("c", "--init")...)
	check(t, os.RemoveAll(filepath.Join(f.Dir, "c")))
	refused(t, f.Cluster, "is already running on", f.args("c", "--init")...)
	f.start("c")
	f.waitReady()

	// With a gone, the rebuilt machine is part of every quorum.
	f.stop("a")
	put(t, client, key+"2", "2")
	expect(t, client, key, "1")

	// A new machine takes over from a at the same address.
	write(t, f.ConfigFile, strings.NewReplacer("name: a,", "name: d,", ": a:", ": d:", "host/a", "host/d").Replace(read(t, f.ConfigFile)))
	f.start("d")
	f.change("apply")
	f.waitReady()
	f.stop("b")
	f.start("b")
	expect(t, f.Dial(nil, f.waitReady().Endpoints...), key+"2", "2")
}

func TestPlaintextStaysOnLoopback(t *testing.T) {
	f := newFleet(t)
	write(t, f.ConfigFile, "id: x\nmachines: [{name: a, address: 192.0.2.1}]") // refused before any socket is opened
	refused(t, f.Cluster, "--insecure", f.args("a")...)
}

// If some machines followed such an edit and some did not, the replica's two selves could each make a majority.
func TestAMachineDoesNotMoveAReplicaByItsOwnFile(t *testing.T) {
	t.Parallel()
	const key = "/registry/leases/a"
	f := foundFleet(t)
	f.add("d")
	before := f.waitReady()
	moved, peer := harness.Find(before, "leases-1"), harness.Find(before, "leases-2").Machine
	original := read(t, f.ConfigFile)
	write(t, f.ConfigFile, regexp.MustCompile(`leases-1: .*`).ReplaceAllString(original, fmt.Sprint("leases-1: d:", f.Port+150)))
	run(t, f.Cluster, "plan", f.ConfigFile)
	f.stop(peer)
	f.start(peer)
	if runs := harness.Find(f.statusOn(peer), moved.ID).Machine; runs != moved.Machine {
		t.Fatalf("%s takes %s to be on %s, while it still votes on %s", peer, moved.ID, runs, moved.Machine)
	}
	f.change("apply")
	after := f.waitReady()
	if runs := harness.Find(after, moved.ID).Machine; runs != "d" {
		t.Fatalf("apply left %s on %s", moved.ID, runs)
	}
	put(t, f.Dial(nil, after.Endpoints...), key, "1")
}
