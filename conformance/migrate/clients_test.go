package migrate

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/host"
	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A frozen etcd takes no renewal, so a lost terminal must not leave it so.
func TestALostTerminalLeavesAStoreInService(t *testing.T) {
	t.Parallel()
	if signal.Ignored(syscall.SIGHUP) { // as under nohup, which the command must not inherit
		signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP)
	}
	cluster := start(t, "shards: [default]")
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(0)
	old, args := single(cluster.Dial(nil, endpoint)), []string{"import", noResources, "--from", endpoint, "--cut-over"}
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
	const secret = "/secret"
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old, ours := cluster.Dial(nil, endpoint), cluster.Client("")
	leased(t, old, 1, 600, secret)
	renewals := must(pb.NewLeaseClient(old.ActiveConnection()).LeaseKeepAlive(t.Context()))(t)
	renews := func() bool {
		_ = renewals.Send(&pb.LeaseKeepAliveRequest{ID: 1}) // Recv has the error
		_, err := renewals.Recv()
		return err == nil
	}
	var stopping sync.WaitGroup
	defer stopping.Wait()
	output, err := command{args: []string{"import", "--from", endpoint, "--cut-over"}, atStop: func() {
		if time.Sleep(time.Second); !renews() || single(ours).writable(t) {
			t.Error("the cluster has opened while etcd runs, or etcd does not renew")
		}
		stopping.Go(func() { harness.StopEtcd(endpoint, syscall.SIGTERM) }) // after which it serves its open streams for a while
	}}.run(t, cluster)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Log(output)
	must(ours.Revoke(t.Context(), 1))(t)
	if renews() {
		t.Error("etcd confirmed a keep-alive of a lease that has been revoked")
	}
	if _, err := pb.NewKVClient(old.ActiveConnection()).Range(t.Context(), &pb.RangeRequest{Key: []byte(secret)}); err == nil {
		t.Error("etcd served a key that has been deleted")
	}
}

func TestAWriteThatEtcdTakesBeforeItStopsCallsTheImportOff(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := cluster.Dial(nil, endpoint)
	output, err := command{args: []string{"import", "--from", endpoint, "--cut-over"}, atStop: func() {
		must(old.AlarmDisarm(t.Context(), &clientv3.AlarmMember{}))(t)
		must(old.Put(t.Context(), "/a", "x"))(t)
	}}.run(t, cluster)
	if err == nil || !strings.Contains(output, "has taken a write") || single(cluster.Client("")).writable(t) {
		t.Errorf("the cluster is open, or the command gave %v\n%s", err, output)
	}
}

func TestAnImportThatEndsInItsWaitLeavesEtcdInService(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		output, err := command{args: []string{"import", "--from", endpoint, "--cut-over"}, cue: "Stop every member", signal: signal}.run(t, cluster)
		if awaitWrite(t, single(cluster.Dial(nil, endpoint)), "/a"); err == nil || single(cluster.Client("")).writable(t) {
			t.Fatalf("the cluster is open, or the command gave %v\n%s", err, output)
		}
	}
}

func TestAnImportRefusesAProxyWhoseMembersItCouldNotSeeStop(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	port, reservation, err := host.ReservePorts()
	must(0, err)(t)
	defer reservation.Close()
	proxy := fmt.Sprint("127.0.0.1:", port)
	cluster.Spawn(cluster.EtcdProgram(), "grpc-proxy", "start", "--endpoints="+endpoint, "--listen-addr="+proxy, "--advertise-client-url="+proxy, "--data-dir="+t.TempDir())
	must(cluster.Dial(nil, proxy).Put(t.Context(), "/a", "x"))(t)
	if output, err := (command{args: []string{"import", "--from", proxy, "--cut-over"}}).run(t, cluster); err == nil ||
		!strings.Contains(output, "name each member's own endpoint") || strings.Contains(output, "Fencing") {
		t.Errorf("got %v\n%s", err, output)
	}
}

func TestAnEtcdThatIsStartedAgainAfterAnImportServesNoOldKey(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := cluster.StartEtcd(0)
	old := cluster.Dial(nil, endpoint)
	must(old.Put(t.Context(), "/a", "old"))(t)
	succeed(t, cluster, "import", "--from", endpoint, "--cut-over") // after which the test starts etcd again
	must(cluster.Client("").Put(t.Context(), "/a", "new"))(t)
	if single(old).writable(t) {
		t.Error("both stores take writes")
	}
	var stale error
	if got, err := old.Get(t.Context(), "/a"); err == nil {
		stale = fmt.Errorf("it served %v", got.Kvs)
	}
	knownbug.Shows(t, "an etcd that is started again after an import serves old keys", stale)
}
