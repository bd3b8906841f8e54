package migrate

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestClientsLeftOnEtcdAreNamedAndKeepTheirLeases(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [leases]")
	endpoint := cluster.StartEtcd(0)
	old, ours := cluster.Dial(nil, endpoint), cluster.Client("")
	watching, leave := context.WithCancel(t.Context())
	defer leave()
	for _, prefix := range prefixes[:2] {
		<-old.Watch(watching, prefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	}
	lock := must(old.Grant(t.Context(), 10))(t).ID
	must(old.Put(t.Context(), "/registry/leases/ns/lock", "held", clientv3.WithLease(lock)))(t)
	must(old.KeepAlive(t.Context(), lock))(t)

	if output := succeed(t, cluster, "import", "--from", endpoint, "--cut-over"); !strings.Contains(output, "still has 2 watchers") {
		t.Errorf("the cutover says:\n%s", output)
	}
	refuse(t, cluster, "still has 2 watchers", "import", "--from", endpoint)

	time.Sleep(2 * time.Second)
	promised := must(old.KeepAliveOnce(t.Context(), lock))(t).TTL
	if left := must(ours.TimeToLive(t.Context(), lock, clientv3.WithAttachedKeys()))(t); left.TTL < promised || len(left.Keys) != 1 {
		t.Errorf("the fenced etcd has promised %d s, and the lease is %+v", promised, left)
	}

	leave()
	for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
		output, err := command{args: []string{"import", "--from", endpoint}}.run(t, cluster)
		if err == nil && strings.Contains(output, "no watchers") {
			return
		}
		if time.Since(began) > harness.Patience {
			t.Fatalf("with no watcher left: %v\n%s", err, output)
		}
	}
}

// A frozen etcd takes no renewal, so a lost terminal must not leave it so.
func TestALostTerminalLeavesAStoreInService(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [default]")
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(0)
	old, args := single(cluster.Dial(nil, endpoint)), []string{"import", "--from", endpoint, "--cut-over"}
	old.fill(t, 2000, 100)

	unread := exec.Command(cluster.Executable, append(args, "--dir", cluster.Dir)...)
	must(0, must(unread.StderrPipe())(t).Close())(t)
	if err := unread.Run(); err == nil || !old.writable(t) {
		t.Fatalf("with its output closed, the command gave %v, or left etcd fenced", err)
	}
	for delay := time.Millisecond; !ours.writable(t); delay = delay * 3 / 2 {
		output, _ := command{args: args, cue: "Fencing", delay: delay, signal: syscall.SIGHUP}.run(t, cluster)
		if ours.writable(t) == old.writable(t) || !strings.Contains(output, "Fencing") {
			t.Fatalf("a hangup after %v left both stores in service, or neither:\n%s", delay, output)
		}
	}
}

func TestAClientThatStaysOnEtcdHearsOfNoChange(t *testing.T) {
	t.Parallel()
	const secret = "/registry/secrets/ns/a"
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old, ours := cluster.Dial(nil, endpoint), cluster.Client("")
	leased(t, old, 1, 600, secret)
	succeed(t, cluster, "import", "--from", endpoint, "--cut-over")
	must(ours.Revoke(t.Context(), 1))(t)

	var renewed, served error
	if _, err := old.KeepAliveOnce(t.Context(), 1); err == nil {
		renewed = errors.New("etcd confirmed a keep-alive of a lease that has been revoked")
	}
	if got, err := old.Get(t.Context(), secret); err == nil && got.Count > 0 {
		served = errors.New("etcd served a key that has been deleted")
	}
	knownbug.Shows(t, "after an import, etcd answers until it is stopped", renewed)
	knownbug.Shows(t, "after an import, etcd answers until it is stopped", served)
}

// The proxy shows one member's metrics, which need not be those of the member that counts keep-alives.
func TestAnImportThroughAProxyAllowsForClientsThatItCannotSee(t *testing.T) {
	t.Parallel()
	const ttl = 600
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	port, reservation, err := host.ReservePorts()
	must(0, err)(t)
	defer reservation.Close()
	proxy := fmt.Sprint("127.0.0.1:", port)
	cluster.Spawn(cluster.EtcdProgram(), "grpc-proxy", "start", "--endpoints="+endpoint, "--listen-addr="+proxy, "--advertise-client-url="+proxy, "--data-dir="+t.TempDir())
	leased(t, cluster.Dial(nil, proxy), 1, ttl, "/a")
	if output := succeed(t, cluster, "import", "--from", proxy, "--cut-over"); !strings.Contains(output, "name each member, and no proxy") {
		t.Errorf("the cutover says:\n%s", output)
	}
	if left := must(cluster.Client("").TimeToLive(t.Context(), 1))(t).TTL; left <= ttl {
		t.Errorf("the lease has %d s, so no time for its client to move", left)
	}
}
