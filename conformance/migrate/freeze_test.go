package migrate

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/testkit/knownbug"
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
		_, err := s.of(key).Put(t.Context(), key, object+"after the kill")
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
	cluster := start(t, "shards: [leases, {name: events, stripes: 2}]")
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(bump)
	killAt(t, cluster, endpoint, func(c etcdCall) bool { return isCount(c) && !ours.writable(t) }, "export", "--to")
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

func TestAnImportThatIsKilledInItsFreezeLeavesEtcdInService(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old, ours := single(cluster.Dial(nil, endpoint)), single(cluster.Client(""))
	killAt(t, cluster, endpoint, func(c etcdCall) bool { return isCount(c) && !old.writable(t) }, "import", noResources, "--from")
	if awaitWrite(t, old, prefixes[3]+"a"); ours.writable(t) {
		t.Fatal("both stores take writes")
	}
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	time.Sleep(2 * time.Second) // the first run's fence is still being lifted, again and again
	if old.writable(t) || len(ours.contents(t)) != 1 {
		t.Errorf("etcd is not fenced, or the cluster has %v", ours.contents(t))
	}
}

func TestAFenceThatGoesUpAfterItsCallOffIsLifted(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	var fence recording
	var asleep atomic.Bool // the member that has the request
	member := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		switch {
		case c.is("Alarm") && as(c.request, new(pb.AlarmRequest)).Action == pb.AlarmRequest_ACTIVATE:
			fence.add(c)
			asleep.Store(true)
			return nil, rpctypes.ErrGRPCTimeout
		case c.is("Range") && asleep.Load():
			return nil, rpctypes.ErrGRPCTimeout
		}
		return c.send(ctx)
	})
	refuse(t, cluster, "called off", "import", noResources, "--from", member, "--cut-over")
	time.Sleep(12 * time.Second) // longer than a member that answers is watched
	fence.replay(t)
	asleep.Store(false)
	awaitWrite(t, single(cluster.Dial(nil, endpoint)), "/a")
}

func TestAnImportWhoseMachineIsLostInItsFreeze(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := single(cluster.Dial(nil, endpoint))
	var lost atomic.Bool
	link := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if lost.Load() {
			return nil, rpctypes.ErrGRPCTimeout
		}
		return c.send(ctx)
	})
	killAt(t, cluster, link, func(c etcdCall) bool { return isCount(c) && !old.writable(t) && !lost.Swap(true) }, "import", noResources, "--from")
	time.Sleep(livecopy.FenceLapse + time.Second)
	var stuck error
	if !old.writable(t) {
		stuck = errors.New("etcd is still fenced")
	}
	knownbug.Shows(t, "an import whose machine dies leaves etcd fenced", stuck)
	if succeed(t, cluster, "import", noResources, "--from", endpoint); !old.writable(t) {
		t.Error("a rerun did not lift the fence")
	}
}

func TestAnExportThatIsCalledOffTakesNoTimeFromLeases(t *testing.T) {
	t.Parallel()
	const ttl, stall = 600, 5
	cluster := start(t, striped)
	endpoint, clients := cluster.StartEtcd(bump), []*clientv3.Client{cluster.Client("default"), cluster.Client("events")}
	began := time.Now()
	leased(t, clients[0], 1, ttl, "/registry/a")
	leased(t, clients[1], 2, ttl, events+"ns/a")
	failing := relay(t, cluster, endpoint, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if isCount(c) && string(as(c.request, new(pb.RangeRequest)).RangeEnd) != "\x00" { // not the count that finds etcd empty
			time.Sleep(stall * time.Second)
			return nil, errors.New("no count")
		}
		return c.send(ctx)
	})
	refuse(t, cluster, "called off", "export", "--to", failing, "--cut-over")
	for i, client := range clients {
		left := must(client.TimeToLive(t.Context(), clientv3.LeaseID(i+1)))(t).TTL
		if passed := time.Since(began).Seconds(); float64(ttl-left) > passed-stall+2 { // a TTL is rounded down
			t.Errorf("lease %d has lost %d s in %.1f, of which %d were frozen", i+1, ttl-left, passed, stall)
		}
	}
}
