package migrate

import (
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	recipe "go.etcd.io/etcd/client/v3/experimental/recipes"
	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/conformance/harness"
)

// exportSnapshot returns the file.
func exportSnapshot(t *testing.T, cluster *harness.Cluster) string {
	t.Helper()
	file := filepath.Join(t.TempDir(), "etcd.db")
	t.Log(succeed(t, cluster, "export", "--snapshot", file, "--cut-over"))
	return file
}

// fillSingly is fill for a cluster, in which a Txn can span neither shards nor stripes.
func (s store) fillSingly(t *testing.T, objects, size int) {
	var writers errgroup.Group
	writers.SetLimit(32)
	for i := range objects {
		key := fmt.Sprintf("%sns-%d/object-%d", prefixes[i%len(prefixes)], i%50, i)
		writers.Go(func() error {
			_, err := s.of(key).Put(t.Context(), key, object+key+strings.Repeat("x", size))
			return err
		})
	}
	must(0, writers.Wait())(t)
}

func TestASnapshotKeepsRevisionsVersionsAndLeases(t *testing.T) {
	t.Parallel()
	cluster := start(t, layout)
	ours := single(cluster.Client(""))
	ours.fillSingly(t, *objects/5, *valueBytes)
	must(ours.main.Put(t.Context(), "compact_rev_key", "1"))(t)
	leased(t, ours.main, 1, 600, "/app/session")
	leased(t, ours.main, 2, 500)
	const jobs = 10
	for i := range jobs { // as from producers whose clocks differ
		must(ours.main.Put(t.Context(), fmt.Sprint("/queue/", 1000-i), fmt.Sprint(i)))(t)
		must(ours.main.Put(t.Context(), "/app/counter", fmt.Sprint(i)))(t)
	}
	counter := must(ours.main.Get(t.Context(), "/app/counter"))(t)
	writes := ours.startChurn(t, *writers)
	writes.awaitFirst(cluster)
	file := exportSnapshot(t, cluster)
	if _, err := ours.main.Get(t.Context(), "/any"); ours.writable(t) || !isFenced(err) {
		t.Fatal("the cluster is not closed")
	}
	if mode := must(os.Stat(file))(t).Mode(); mode != 0o600 {
		t.Errorf("the file, which holds Secrets, has the mode %v", mode)
	}

	endpoint := cluster.RestoreEtcd(file)
	fresh := cluster.Dial(nil, endpoint)
	exported := single(fresh).contents(t)
	writes.check(t, exported)
	expectLease(t, fresh, 1, 600)
	if renewed := must(fresh.KeepAliveOnce(t.Context(), 2))(t); renewed.TTL != 500 {
		t.Errorf("the lease with no key has a TTL of %d", renewed.TTL)
	}
	if must(fresh.Get(t.Context(), "compact_rev_key"))(t).Count > 0 {
		t.Error("the cluster's own record of compactions has moved")
	}
	if heard := firstHeard(t, cluster.Dial(nil, endpoint), counter.Header.Revision+1); heard.CompactRevision == 0 {
		t.Errorf("a watch from the cluster's revision heard %+v", heard)
	}
	queue := recipe.NewQueue(fresh, "/queue")
	for i := range jobs {
		if got := must(queue.Dequeue())(t); got != fmt.Sprint(i) {
			t.Fatalf("job %s came out in place of %d", got, i)
		}
	}
	swap := must(fresh.Txn(t.Context()).If(clientv3.Compare(clientv3.Version("/app/counter"), "=", jobs)).Then(clientv3.OpPut("/app/counter", "next")).Commit())(t)
	must(fresh.Compact(t.Context(), swap.Header.Revision, clientv3.WithCompactPhysical()))(t)
	stopEtcd(endpoint)()
	next := must(fresh.Get(t.Context(), "/app/counter"))(t).Kvs[0]
	if next.Version != jobs+1 || next.CreateRevision != counter.Kvs[0].CreateRevision || !maps.EqualFunc(single(fresh).contents(t), exported, identical) {
		t.Errorf("after a swap, a compaction and a restart, other keys have changed, or the counter has gone from %v to %v", counter.Kvs[0], next)
	}

	refuse(t, cluster, "keyspace reopen", "export", "--snapshot", file+".again", "--cut-over") // its etcd would issue the same revisions
	refuse(t, cluster, "keyspace reopen", "export", "--to", cluster.StartEtcd(0), "--cut-over")
	succeed(t, cluster, "reopen")
	if !maps.EqualFunc(ours.contents(t), exported, identical) {
		t.Error("the cluster's keys differ from the exported ones")
	}
	if now := must(ours.main.Get(t.Context(), "/any"))(t).Header.Revision; now <= swap.Header.Revision {
		t.Errorf("a client has seen revision %d, and the cluster has reopened at %d", swap.Header.Revision, now)
	}
}

func TestASnapshotThatIsRefusedLeavesTheClusterInServiceAndNoFile(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	ours, dir := single(cluster.Client("")), t.TempDir()
	file := filepath.Join(dir, "etcd.db")
	refuse(t, cluster, "needs --cut-over", "export", "--snapshot", file)
	refuse(t, cluster, "name a new file", "export", "--snapshot", dir, "--cut-over")
	refuse(t, cluster, "no such file or directory", "export", "--snapshot", filepath.Join(dir, "absent", "etcd.db"), "--cut-over")

	// The limit on the size of files stands for a disk that fills behind the fence.
	ours.fill(t, 400, 5000)
	limited := exec.Command("sh", "-c", `ulimit -f 512; exec "$@"`, "sh", cluster.Executable, "export", "--snapshot", file, "--cut-over", "--dir", cluster.Dir)
	if output, err := (command{}).follow(t, limited); err == nil || !strings.Contains(output, "called off, and the source is as it was") || !ours.writable(t) {
		t.Fatalf("got %v\n%s", err, output)
	}

	leased(t, cluster.Client("default"), 1, 600)
	leased(t, cluster.Client("leases"), 1, 600)
	refuse(t, cluster, "each have a lease 1", "export", "--snapshot", file, "--cut-over")
	if left := must(os.ReadDir(dir))(t); len(left) > 0 || !ours.writable(t) {
		t.Errorf("the cluster is fenced, or there are the files %v", left)
	}
}

func TestNoSnapshotStandsBesideAClusterThatServes(t *testing.T) {
	t.Parallel()
	cluster := start(t, striped)
	ours, file := single(cluster.Client("")), filepath.Join(t.TempDir(), "etcd.db")
	ours.fillSingly(t, 400, 5000)
	writes := ours.startChurn(t, 2)
	writes.awaitFirst(cluster)
	for delay := time.Millisecond; ; delay *= 2 {
		for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT} {
			output, _ := command{args: []string{"export", "--snapshot", file, "--cut-over"}, cue: "Fencing", delay: delay, signal: signal}.run(t, cluster)
			_, absent := os.Stat(file)
			switch serving := ours.writable(t); {
			case absent == nil && !serving:
				writes.check(t, single(cluster.Dial(nil, cluster.RestoreEtcd(file))).contents(t))
				return
			case absent == nil, delay > harness.Patience:
				t.Fatalf("the cluster serves beside its snapshot, or the export never ends:\n%s", output)
			case strings.Contains(output, "keyspace reopen"): // the last run was killed as it closed the cluster
				succeed(t, cluster, "reopen")
			case signal == syscall.SIGINT && !serving && strings.Contains(output, "Fencing"):
				t.Fatalf("an interrupt left neither a snapshot nor the cluster in service:\n%s", output)
			}
		}
	}
}
