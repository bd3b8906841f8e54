package migrate

import (
	"context"
	"sync"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
)

// killAt runs a command whose last argument is a relay to an etcd, and kills it at the first call that is so.
func killAt(t *testing.T, cluster *harness.Cluster, endpoint string, at func(etcdCall) bool, args ...string) {
	reached, killed := make(chan struct{}), make(chan struct{})
	reach := sync.OnceFunc(func() { close(reached) })
	fatal := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if at(c) {
			reach()
			<-killed
		}
		return c.send(ctx)
	})
	run := cluster.Spawn(append(append([]string{cluster.Executable}, args...), fatal, "--cut-over", "--dir", cluster.Dir)...)
	select {
	case <-reached:
	case <-time.After(harness.Patience):
		t.Fatal("the command did not reach its freeze")
	}
	run.Signal(syscall.SIGKILL)
	_ = run.Wait() // it was killed
	close(killed)
}

// awaitWrite fails unless a key can be written before Kubernetes would take a node for dead.
func awaitWrite(t *testing.T, s store, key string) {
	t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		_, err := s.of(key).Put(t.Context(), key, "after the kill")
		if err == nil {
			return
		}
		if time.Since(began) > 30*time.Second {
			t.Fatalf("%s: %v", key, err)
		}
	}
}

func TestAnExportThatIsKilledInItsFreezeLeavesTheClusterInService(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{Config: "shards: [leases, {name: events, stripes: 2}]"})
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(bump)
	killAt(t, cluster, endpoint, func(c etcdCall) bool { return c.is("LeaseLeases") }, "export", "--to")
	if ours.writable(t) {
		t.Fatal("the command was not killed in its freeze")
	}
	for _, prefix := range prefixes {
		awaitWrite(t, ours, prefix+"ns/a")
	}
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	if exported := single(cluster.Dial(nil, endpoint)).contents(t); len(exported) != len(prefixes) {
		t.Errorf("etcd has %v", exported)
	}
}
