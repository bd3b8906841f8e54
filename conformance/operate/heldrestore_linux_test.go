package operate

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/version"
)

// ownStatus returns a zero one if the replica does not answer.
func (f *fleet) ownStatus(r *topology.Replica) (status replica.Status) {
	_ = adminapi.NewClient(f.file(), nil, nil).Get(patient(f.t), r.AdminAddress, "/status", &status)
	return status
}

func (f *fleet) hasRun(group string) bool {
	return slices.ContainsFunc(f.file().Shard(group).Replicas, func(r *topology.Replica) bool { return f.ownStatus(r).LastIndex > 1 })
}

// Most of the ordering group is on two machines that miss the restore, and start empty.
func TestARestoredShardThatWaitsCanBeRecovered(t *testing.T) {
	t.Parallel()
	f, saved, all := newFleet(t), filepath.Join(t.TempDir(), "backup"), []string{"a", "b", "c", "d", "e"}
	f.edit(small, "shards: [{name: default, machines: [c, d, e]}, {name: pods, stripes: 2}]\n")
	f.edit("\nmachines:\n", "\nplacement: {pods-1: a, pods-2: b, pods-3: c, pods-s0-1: c, pods-s0-2: d, pods-s0-3: e, pods-s1-1: d, pods-s1-2: e, pods-s1-3: c}\nmachines:\n"+machine("d")+machine("e"))
	run(t, f.Cluster, "plan", f.ConfigFile)
	for _, name := range all {
		f.start(name, "--init")
	}
	client := f.Dial(nil, f.waitReady().Endpoints...)
	for i := range 10 {
		put(t, client, fmt.Sprint("/registry/pods/shop/", i), "saved")
	}
	f.change("backup", saved)
	f.wipe(all...)
	for _, name := range all[2:] {
		f.start(name, "--restore", saved)
	}
	f.waitUntil("the stripes to wait", func() bool {
		return strings.Contains(f.ownStatus(f.file().Replica("pods-s1-1")).Waiting, "restore them too")
	})
	f.waitUntil("the default shard to run", func() bool { return f.hasRun("default") })
	f.startEach(all[:2])
	for _, id := range []string{"pods-1", "pods-2"} {
		f.waitUntil(id+" to answer", func() bool { return f.ownStatus(f.file().Replica(id)).ID != "" })
	}
	f.change("recover", "--shard", "pods", "--accept-data-loss")
	client = f.Dial(nil, f.waitReady().Endpoints...)
	for i := range 10 {
		expect(t, client, fmt.Sprint("/registry/pods/shop/", i), "saved")
	}
	for _, group := range f.file().Shards {
		if got := f.ownStatus(group.Replicas[2]).ClusterVersion; got != version.Newest {
			t.Errorf("%s has come back at cluster version %d", group.Name, got)
		}
	}
}
