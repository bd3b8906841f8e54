package operate

import (
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/host/adminapi"
)

const savedLease = "/registry/leases/kube-node-lease/saved"

// afterAPowerCut founds a cluster with some settings, cuts the power of all its machines, and starts one again.
func afterAPowerCut(t *testing.T, settings string) *fleet {
	f := newFleet(t)
	f.edit(small, small+settings)
	run(t, f.Cluster, "plan", f.ConfigFile)
	machines := []string{"a", "b", "c"}
	for _, name := range machines {
		f.startDoomed(name, "--init")
	}
	f.waitReady()
	put(t, f.leaseClient(), savedLease, "saved")
	for _, name := range machines {
		f.cutPower(f.statusOn(name), name)
	}
	f.start("a")
	return f
}

// startDoomed is start for a machine that will not end cleanly.
func (f *fleet) startDoomed(name string, more ...string) {
	p := f.Spawn(append([]string{f.Executable}, f.args(name, more...)...)...)
	f.hosts[name] = p
	f.t.Cleanup(func() { p.Signal(syscall.SIGTERM); _ = p.Wait() })
}

func (f *fleet) cutPower(status adminapi.Status, name string) {
	f.signalMachine(status, name, syscall.SIGKILL)
	_ = f.hosts[name].Wait() // it was killed
	f.waitUntil(name+" to be dark", func() bool {
		return !slices.ContainsFunc(harness.Processes(f.statusOn(name)), func(p adminapi.ProcessStatus) bool { return p.PID != 0 })
	})
	check(f.t, host.Release(filepath.Join(f.Dir, name)))
}

// leaseClient returns a client of one router, once that has heard of the lease shard's leader.
func (f *fleet) leaseClient() *clientv3.Client {
	routers := slices.DeleteFunc(f.file().Routers, func(r *topology.Router) bool { return r.Machine.Name == "c" })
	client := f.Dial(nil, routers[0].Ports[0].Address)
	f.waitUntil("a router to read leases", func() bool { _, err := client.Get(patient(f.t), savedLease); return err == nil })
	return client
}

func TestOneCommandVouchesForAWholeSite(t *testing.T) {
	t.Parallel()
	f := afterAPowerCut(t, "")
	f.start("b")
	f.waitUntil("status to name the command", func() bool {
		table := run(t, f.Cluster, "status", "--config", f.ConfigFile)
		return strings.Count(table, "which may hold writes") == 4 && strings.Contains(table, "keyspace vouch ")
	})
	refused(t, f.Cluster, "can silently lose acknowledged writes", "vouch", "--silent-machines-are-off", "--config", f.ConfigFile)
	time.Sleep(7 * time.Second) // in which a supervisor would have vouched, had it been allowed to
	if out := f.change("vouch", "--accept-data-loss"); strings.Count(out, "votes again") != 4 {
		t.Fatal("not every waiting replica was vouched for")
	}
	expect(t, f.leaseClient(), savedLease, "saved")
	f.stop("b")
	f.stop("a")
	refused(t, f.Cluster, "leader", "vouch", "--accept-data-loss", "--config", f.ConfigFile)
}

func TestASiteWhoseDisksAreNeverRolledBackNeedsNoCommand(t *testing.T) {
	t.Parallel()
	f := afterAPowerCut(t, "disks_never_rolled_back: true\n")
	f.start("b")
	began := time.Now()
	f.waitUntil("both shards to commit", func() bool {
		return !slices.ContainsFunc(f.statusOn("a").Shards, func(s adminapi.ShardStatus) bool { return !s.Committing })
	})
	t.Log("they commit after", time.Since(began))
	expect(t, f.leaseClient(), savedLease, "saved")
	f.start("c")
	f.waitReady()
}
