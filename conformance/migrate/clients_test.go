package migrate

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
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

// The manual states this bug, how to avoid it, and the way back that it pays for.
func TestAnEtcdThatIsStartedAfterAnImportServesOldKeysUnlessItsFolderIsMarked(t *testing.T) {
	t.Parallel()
	cluster, data := start(t, small), filepath.Join(t.TempDir(), "etcd")
	endpoint := cluster.StartEtcd(0, "--data-dir="+data)
	old := cluster.Dial(nil, endpoint)
	leased(t, old, 1, 600, "/leased")
	must(old.Put(t.Context(), "/a", "old"))(t)
	var restart func()
	output, err := command{args: []string{"import", "--from", endpoint, "--cut-over"}, atStop: func() {
		restart = harness.StopEtcd(endpoint, syscall.SIGKILL)
	}}.run(t, cluster)
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	must(cluster.Client("").Put(t.Context(), "/a", "new"))(t)

	mark := filepath.Join(data, "proxy")
	must(0, os.Mkdir(mark, 0o700))(t)
	ctx, cancel := context.WithTimeout(t.Context(), harness.Patience)
	defer cancel()
	said, err := exec.CommandContext(ctx, cluster.EtcdProgram(), "--data-dir="+data, "--listen-peer-urls=http://127.0.0.1:0",
		"--listen-client-urls=http://"+endpoint, "--advertise-client-urls=http://"+endpoint).CombinedOutput()
	if err == nil || ctx.Err() != nil || !strings.Contains(string(said), "invalid datadir") {
		t.Fatalf("etcd did not refuse its marked folder: %v\n%s", err, said)
	}

	must(0, os.Remove(mark))(t)
	restart()
	var stale error
	if got := must(old.Get(t.Context(), "/a"))(t).Kvs; len(got) != 1 {
		t.Errorf("etcd has lost its key: it served %v", got)
	} else if value := string(got[0].Value); value == "old" {
		stale = errors.New("a linearizable get returned a value that the new cluster has overwritten")
	} else if value != "new" {
		t.Errorf("etcd served %q, which nobody wrote", value)
	}
	knownbug.Shows(t, "an etcd that is started after an import serves old keys", stale)
	if single(old).writable(t) {
		t.Error("both stores take writes")
	}

	must(old.AlarmDisarm(t.Context(), &clientv3.AlarmMember{}))(t)
	if held := must(old.TimeToLive(t.Context(), 1, clientv3.WithAttachedKeys()))(t).Keys; len(held) != 1 || !single(old).writable(t) {
		t.Errorf("the way back left etcd fenced, or its lease with the keys %q", held)
	}
}
