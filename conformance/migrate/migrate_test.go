package migrate

import (
	"flag"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
)

var (
	objects    = flag.Int("objects", 5000, "TestThereAndBack: objects to move")
	valueBytes = flag.Int("value", 700, "TestThereAndBack: the size of each")
	writers    = flag.Int("writers", 4, "TestThereAndBack: clients that write during each move")
)

func identical(a, b *mvccpb.KeyValue) bool { return proto.Equal(a, b) }

// newer reports whether an exported key has the content that it had, and a later revision.
func newer(before, after *mvccpb.KeyValue) bool {
	return slices.Equal(before.Value, after.Value) && before.Lease == after.Lease && after.ModRevision > before.ModRevision
}

func TestThereAndBack(t *testing.T) { moveThereAndBack(t, layout) }

func TestStripesMoveInAndOut(t *testing.T) {
	moveThereAndBack(t, "shards: [leases, {name: events, stripes: 2}]")
}

func moveThereAndBack(t *testing.T, layout string) {
	t.Parallel()
	cluster := start(t, layout)
	ours := single(cluster.Client(""))
	main, second := cluster.StartEtcd(0), cluster.StartEtcd(0)
	old := store{cluster.Dial(nil, main), cluster.Dial(nil, second)}
	old.fill(t, *objects, *valueBytes)
	must(old.main.Put(t.Context(), events+"left/behind", "from before the override"))(t)
	must(old.main.Put(t.Context(), "compact_rev_key", "1"))(t)

	importing := []string{"import", noResources, "--from", main, "--override", events + "=" + second}
	writes := old.startChurnOnEtcd(t, *writers)
	t.Log(succeed(t, cluster, importing...))
	if !old.writable(t) || ours.writable(t) {
		t.Fatal("a copy without --cut-over changed which store is in service")
	}
	t.Log(succeed(t, cluster, append(importing, "--cut-over")...))
	imported := ours.contents(t)
	writes.check(t, imported)
	if old.writable(t) || !maps.EqualFunc(old.contents(t), imported, identical) {
		t.Fatal("etcd is not fenced, or its keys differ from the imported ones")
	}

	// A client that was up to date goes on without a relist.
	last := must(old.main.Get(t.Context(), "any"))(t).Header.Revision
	watch := ours.main.Watch(t.Context(), "/registry/leases/", clientv3.WithPrefix(), clientv3.WithRev(last+1))
	must(ours.main.Put(t.Context(), "/registry/leases/ns/new", object))(t)
	if reply := <-watch; reply.Err() != nil || reply.Events[0].Kv.ModRevision != last+2 {
		t.Fatalf("a watch from etcd's last revision, %d, got %+v", last, reply)
	}
	if output := succeed(t, cluster, append(importing, "--cut-over")...); !strings.Contains(output, "complete") {
		t.Errorf("a repeated import says: %s", output)
	}

	must(ours.main.Delete(t.Context(), elsewhere, clientv3.WithPrefix()))(t)
	main, second = cluster.StartEtcd(bump), cluster.StartEtcd(bump)
	fresh := store{cluster.Dial(nil, main), cluster.Dial(nil, second)}
	exporting := []string{"export", "--to", main, "--override", events + "=" + second, "--cut-over"}
	writes = ours.startChurn(t, *writers)
	t.Log(succeed(t, cluster, exporting...))
	exported := fresh.contents(t)
	writes.check(t, exported)
	if _, err := ours.main.Get(t.Context(), "/any"); ours.writable(t) || !isFenced(err) {
		t.Fatal("the cluster is not fenced")
	}
	must(fresh.main.Put(t.Context(), "/later", "x"))(t)
	succeed(t, cluster, exporting...)
	if left := must(fresh.main.Get(t.Context(), "/later"))(t); left.Count != 1 {
		t.Error("a repeated export undid a write to etcd")
	}
	succeed(t, cluster, "reopen")
	if !ours.writable(t) || !maps.EqualFunc(ours.contents(t), exported, newer) {
		t.Fatal("the cluster did not reopen, or its keys differ from the exported ones")
	}
}

func TestLeasesKeepTheirTimeAndSpanShards(t *testing.T) {
	t.Parallel()
	const ttl = 25
	cluster := start(t, layout)
	endpoint := cluster.StartEtcd(0)
	old, ours := cluster.Dial(nil, endpoint), cluster.Client("")
	granted := time.Now()
	short, long, keyless := must(old.Grant(t.Context(), ttl))(t).ID, must(old.Grant(t.Context(), 3000))(t).ID, must(old.Grant(t.Context(), 500))(t).ID
	for _, prefix := range prefixes {
		must(old.Put(t.Context(), prefix+"ns/short", object, clientv3.WithLease(short)))(t) // nobody renews an object's lease
		must(old.Put(t.Context(), prefix+"ns/long", object, clientv3.WithLease(long)))(t)
	}
	succeed(t, cluster, "import", noResources, "--from", endpoint)
	time.Sleep(3 * time.Second)
	cutOver := time.Now()
	succeed(t, cluster, "import", noResources, "--from", endpoint, "--cut-over")
	const renewable = 500 + 60 // a lease that is not kube-apiserver's gets its whole TTL and a minute
	if left := must(ours.TimeToLive(t.Context(), keyless))(t).TTL; left > renewable || left < renewable-int64(time.Since(cutOver).Seconds())-2 {
		t.Errorf("%v after the cutover began, the lease with no keys has %d s", time.Since(cutOver), left)
	}
	left := must(ours.TimeToLive(t.Context(), long, clientv3.WithAttachedKeys()))(t)
	if left.GrantedTTL != 3000 || left.TTL > 3000-2 || left.TTL < 3000-int64(time.Since(granted).Seconds())-2 || len(left.Keys) != len(prefixes) {
		t.Errorf("after %v, the long lease is %+v", time.Since(granted), left)
	}
	for len(single(ours).contents(t)) > len(prefixes) && time.Since(granted) < 2*harness.Patience {
		time.Sleep(100 * time.Millisecond)
	}
	if keys := len(single(ours).contents(t)); keys != len(prefixes) || time.Since(granted) < ttl*time.Second {
		t.Errorf("after %v there are %d keys", time.Since(granted), keys)
	}

	endpoint = cluster.StartEtcd(bump)
	succeed(t, cluster, "export", "--to", endpoint, "--cut-over")
	fresh := cluster.Dial(nil, endpoint)
	if left := must(fresh.TimeToLive(t.Context(), long, clientv3.WithAttachedKeys()))(t); left.GrantedTTL != 3000 || len(left.Keys) != len(prefixes) {
		t.Errorf("the exported lease is %+v", left)
	}
	if renewed := must(fresh.KeepAliveOnce(t.Context(), keyless))(t); renewed.TTL != 500 {
		t.Errorf("the lease with no keys has a TTL of %d", renewed.TTL)
	}
}

// moveInFits stops a move again and again, later each time, until a run gets to
// its end. After every stop, at most one of the stores takes writes.
func moveInFits(t *testing.T, cluster *harness.Cluster, fenced store, isOpen func() bool, args ...string) {
	stops := []command{
		{cue: "Copied", signal: syscall.SIGKILL},
		{cue: "Verified", signal: syscall.SIGINT},
	}
	for delay := time.Millisecond; delay < 10*time.Second; delay = delay * 3 / 2 {
		stops = append(stops, command{cue: "Fencing", delay: delay, signal: syscall.SIGINT}, command{cue: "Fencing", delay: delay, signal: syscall.SIGKILL})
	}
	outages := 0
	for i, stop := range stops {
		stop.args = args
		output, err := stop.run(t, cluster)
		open, serving := isOpen(), fenced.writable(t)
		switch {
		case open && serving:
			t.Fatalf("both stores take writes after %+v:\n%s", stop, output)
		case err == nil && open:
			t.Logf("the move took %d runs, and %d kills left it frozen", i+1, outages)
			return
		case stop.signal == syscall.SIGINT && !open && !serving && strings.Contains(output, "Fencing"):
			t.Fatalf("an interrupt left no store in service:\n%s", output)
		case !open && !serving:
			outages++
		}
	}
	t.Fatal("the move never ended")
}

func TestMovesSurviveInterruptsAndKills(t *testing.T) {
	t.Parallel()
	cluster := start(t, layout)
	ours, endpoint := single(cluster.Client("")), cluster.StartEtcd(0)
	old := single(cluster.Dial(nil, endpoint))
	old.fill(t, 2000, 100)
	writes := old.startChurnOnEtcd(t, 2)
	moveInFits(t, cluster, old, func() bool { return ours.writable(t) }, "import", noResources, "--from", endpoint, "--cut-over")
	writes.check(t, ours.contents(t))
	if !maps.EqualFunc(old.contents(t), ours.contents(t), identical) {
		t.Fatal("the imported keys differ")
	}

	must(ours.main.Delete(t.Context(), elsewhere, clientv3.WithPrefix()))(t)
	endpoint = cluster.StartEtcd(bump)
	fresh := single(cluster.Dial(nil, endpoint))
	writes = ours.startChurn(t, 2)
	unmarked := func() bool { return must(fresh.main.Get(t.Context(), "keyspace_export_key"))(t).Count == 0 }
	moveInFits(t, cluster, ours, unmarked, "export", "--to", endpoint, "--cut-over")
	writes.check(t, fresh.contents(t))
	succeed(t, cluster, "reopen")
	if !maps.EqualFunc(ours.contents(t), fresh.contents(t), newer) {
		t.Fatal("the exported keys differ")
	}
}

func TestWrongStoresAreRefusedUntouched(t *testing.T) {
	t.Parallel()
	cluster := start(t, layout)
	ours, used, empty := single(cluster.Client("")), cluster.StartEtcd(0), cluster.StartEtcd(0)
	other := single(cluster.Dial(nil, used))
	other.fill(t, 400, 10)
	before := other.contents(t)
	refuse(t, cluster, "itself", "import", noResources, "--from", cluster.Endpoints("")[0], "--cut-over")
	refuse(t, cluster, "must end with a slash", "import", noResources, "--from", used, "--override", "/events="+empty)
	must(ours.main.Put(t.Context(), events+"ns/one", "x"))(t)
	refuse(t, cluster, "needs a new cluster", "import", noResources, "--from", used, "--cut-over")
	refuse(t, cluster, "needs an empty one", "export", "--to", used, "--cut-over")
	refuse(t, cluster, "--bump-revision", "export", "--to", empty, "--cut-over")
	must(ours.main.Put(t.Context(), "/registry/leases/ns/one", "x"))(t)
	if len(ours.contents(t)) != 2 || !other.writable(t) || !maps.EqualFunc(before, other.contents(t), identical) {
		t.Error("a refused move changed a store")
	}

	second := harness.Start(t, harness.Options{Config: layout})
	succeed(t, second, "import", noResources, "--from", used)
	refuse(t, second, "another source", "import", noResources, "--from", empty, "--cut-over")
	refuse(t, second, "still loading", "export", "--to", empty)
}
