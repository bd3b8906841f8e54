package kubernetes

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
)

// TestNodesOutliveBadRouters freezes one lease router in a flood, and then cuts the other off from the replicas.
func TestNodesOutliveBadRouters(t *testing.T) {
	needKubernetes(t)
	size := chosenLoad()
	cluster := harness.New(t, harness.Options{})
	supervisor := cluster.Launch()
	cluster.WaitReady()
	cutOff := runApart(t, cluster, supervisor, "leases-b")
	store := backend{flags: kubeFlags(t, cluster), eventEndpoints: cluster.Endpoints("events")}
	plane, leases := startNodes(t, store, size)
	frozen := harness.Find(cluster.Status(), "leases-a").PID
	for _, fault := range []func() error{func() error { return syscall.Kill(frozen, syscall.SIGSTOP) }, cutOff} {
		begun := make(chan error, 1)
		time.AfterFunc(time.Second, func() { begun <- fault() })
		renewals, probes := playPhase(t, plane, store, size, leases)
		must(t, <-begun)
		if probes.failed > 2*len(plane.apiservers) { // one round of them may meet the bad router
			t.Errorf("probes went on failing: %v", probes.lastError)
		}
		// Half of the calls go to the bad router until clients leave it. This allows them twice the usual 2 s.
		if most := size.nodes * int(4*time.Second/size.renewEvery); renewals.failed > most/2 {
			t.Errorf("too many lease updates failed, the last with: %v", renewals.lastError)
		}
	}
	if problem := harness.Find(cluster.Status(), "leases-b").Problem; !strings.Contains(cluster.Log("leases-b"), "sending clients") {
		t.Errorf("the router that was to be cut off kept its clients, with the problem %q", problem)
	}
	expectNoNodeLost(t, plane)
}

// runApart starts a router again with a cluster file of its own. cutOff gives the lease replicas unused ports in that file.
func runApart(t *testing.T, c *harness.Cluster, supervisor *harness.Process, id string) (cutOff func() error) {
	view := t.TempDir()
	for _, shared := range []string{"host.json", "data", "logs", "run"} {
		must(t, os.Symlink(filepath.Join(c.Dir, shared), filepath.Join(view, shared)))
	}
	file := filepath.Join(view, "cluster.yaml")
	text, err := os.ReadFile(filepath.Join(c.Dir, "cluster.yaml"))
	must(t, err)
	must(t, os.WriteFile(file, text, 0o600))
	argv := harness.Find(c.Status(), id).Argv
	argv[slices.Index(argv, c.Dir)] = view
	supervisor.Signal(syscall.SIGSTOP) // or it would start the router first
	c.Kill(id)
	c.Spawn(argv...)
	c.WaitReady()
	supervisor.Signal(syscall.SIGCONT)
	return func() error {
		for i := 1; i <= 3; i++ {
			text = regexp.MustCompile(fmt.Sprintf(`(leases-%d: local:)\d+`, i)).ReplaceAll(text, fmt.Appendf(nil, "${1}%d", c.Port+190+2*i))
		}
		if err := os.WriteFile(file+".new", text, 0o600); err != nil {
			return err
		}
		return os.Rename(file+".new", file)
	}
}
