package operate

import (
	"context"
	"crypto/tls"
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
)

func TestARemovedMachineIsShutOut(t *testing.T) {
	t.Parallel()
	f := &fleet{harness.New(t, harness.Options{Config: small}), t, map[string]*harness.Process{}}
	g := gate{fleet: f, certs: filepath.Join(filepath.Dir(f.ConfigFile), "certs")}
	write(t, f.ConfigFile, fmt.Sprintf("port: %d\nshards: [default]\ntls: {dir: certs}\nmachines:\n%s", f.Port, machine("a")+machine("b")+machine("c")))
	prepare := func(added ...string) {
		for _, name := range added {
			f.edit("\nmachines:\n", "\nmachines:\n"+machine(name))
		}
		run(t, f.Cluster, "plan", f.ConfigFile)
		run(t, f.Cluster, "certs", "--config", f.ConfigFile, "--out", g.certs)
	}
	ready := func() bool { return f.statusOn("b").Ready() }
	prepare()
	for _, name := range []string{"a", "b", "c"} {
		f.start(name, "--init")
	}
	f.waitUntil("the cluster", ready)
	prepare("d")
	f.start("d")
	old := credentials(t, g.certs, "peer-a")
	// everywhere waits until a's certificate is let in, or is not, on all ports of the other machines.
	everywhere := func(want bool) {
		cluster, err := topology.Load(f.ConfigFile)
		check(t, err)
		f.waitUntil(fmt.Sprint("all ports to say ", want), func() bool { return letsIn(cluster, old, want) })
	}

	f.stop("a")
	run(t, f.Cluster, g.asOperator("replace-machine", "a", "d", "--force")...)
	everywhere(false)
	f.wipe("c") // a new directory hears of it too
	f.start("c")
	f.waitUntil("the cluster", ready)
	everywhere(false)

	own := filepath.Join(f.Dir, "a", "cluster.yaml")
	admin, err := adminapi.OpenFile(own, filepath.Join(g.certs, "admin-operator.crt"), filepath.Join(g.certs, "admin-operator.key"))
	check(t, err)
	defer admin.Close()
	f.start("a", "--config", own)
	f.waitUntil("a to learn that it was dropped", func() bool {
		var file adminapi.ClusterFile
		return admin.Get(t.Context(), admin.Cluster.Machine("a").AdminAddress, "/cluster", &file) == nil && strings.Contains(file.Doubt, "has no machine a")
	})

	f.wipe("a")
	prepare("a")
	f.start("a")
	g.apply()
	everywhere(true)

	// A connection that is open does not outlast the machine.
	cluster, err := topology.Load(f.ConfigFile)
	check(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	watch, err := pb.NewWatchClient(f.Dial(old, cluster.Routers[0].Ports[0].Address).ActiveConnection()).Watch(ctx, grpc.WaitForReady(true))
	check(t, err)
	run(t, f.Cluster, g.asOperator("replace-machine", "a", "d")...)
	if _, err := watch.Recv(); err == nil || ctx.Err() != nil {
		t.Errorf("its watch gave %v", err)
	}
}

// letsIn reports whether every port of the machines other than a gives the verdict that is wanted.
func letsIn(cluster *topology.Cluster, config *tls.Config, want bool) bool {
	same, status := true, map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[want]
	for _, m := range cluster.Machines {
		same = same && (m.Name == "a" || get(config, m.AdminAddress, "/rules") == status)
	}
	for _, p := range cluster.Processes() {
		same = same && get(config, p.AdminAddress, "/process") == status
	}
	for _, r := range cluster.Default().Replicas {
		same = same && accepts(config, r.Address) == want
	}
	for _, r := range cluster.Routers {
		same = same && accepts(config, r.Ports[0].Address) == want
	}
	return same
}
