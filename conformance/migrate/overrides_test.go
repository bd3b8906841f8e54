package migrate

import (
	"context"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
)

// startControlPlane returns an etcd with these keys under /registry/, beside those that any control plane has.
func startControlPlane(t *testing.T, cluster *harness.Cluster, values map[string]string) (endpoint string) {
	endpoint = cluster.StartEtcd(0)
	client := cluster.Dial(nil, endpoint)
	for _, key := range []string{"namespaces/kube-system", "leases/kube-node-lease/a", "minions/a", "events/shop/a", "pods/shop/a"} {
		values[key] = "x"
	}
	for key, value := range values {
		must(client.Put(t.Context(), "/registry/"+key, value))(t)
	}
	return endpoint
}

func TestAnImportLeavesNoKeyInAnOverridesEtcd(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	other := cluster.StartEtcd(0)
	for _, key := range []string{"compact_rev_key", "/registry/events/shop/a", "/registry/ingress/shop/a"} {
		must(cluster.Dial(nil, other).Put(t.Context(), key, "x"))(t)
	}
	importing := []string{"import", noResources, "--from", startControlPlane(t, cluster, map[string]string{}), "--cut-over", "--override", events + "=" + other, "--override"}
	refuse(t, cluster, `"/registry/ingress/shop/a"`, append(importing, "/registry/ingresses/="+other)...)
	succeed(t, cluster, append(importing, "/registry/ingress/="+other)...)
	if must(cluster.Client("").Get(t.Context(), "/registry/ingress/shop/a"))(t).Count != 1 {
		t.Error("the Ingress was left behind")
	}
}

func TestWhatAnExportWithAnOverrideMakesCanBeImported(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [events]")
	main, override, ours := cluster.StartEtcd(bump), events+"="+cluster.StartEtcd(bump), cluster.Client("")
	leased(t, ours, 1, 600, events+"ns/a")
	leased(t, ours, 2, 600) // which the first run grants in the main etcd
	succeed(t, cluster, "export", "--to", main, "--override", override)
	must(ours.Put(t.Context(), events+"ns/b", object, clientv3.WithLease(2)))(t)
	succeed(t, cluster, "export", "--to", main, "--override", override, "--cut-over")
	second := harness.Start(t, harness.Options{Config: "shards: [events]"})
	succeed(t, second, "import", noResources, "--from", main, "--override", override, "--cut-over")
	expectLease(t, second.Client("events"), 1, 600)
	expectLease(t, second.Client("events"), 2, 600)
}

func TestAnOverridesLeaseStaysOneLeaseInTwoShards(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [leases, events]")
	main, other, ours := cluster.StartEtcd(0), cluster.StartEtcd(0), cluster.Client("")
	leased(t, cluster.Dial(nil, other), 1, 600, events+"ns/a", "/registry/leases/ns/a")
	succeed(t, cluster, "import", noResources, "--from", main, "--override", events+"="+other, "--override", "/registry/leases/="+other, "--cut-over")
	if left := must(ours.TimeToLive(t.Context(), 1, clientv3.WithAttachedKeys()))(t); left.GrantedTTL != 600 || len(left.Keys) != 2 {
		t.Fatalf("the lease has a TTL of %d and the keys %q", left.GrantedTTL, left.Keys)
	}
	must(ours.KeepAliveOnce(t.Context(), 1))(t)
	must(ours.Revoke(t.Context(), 1))(t)
	if left := single(ours).contents(t); len(left) > 0 {
		t.Errorf("the Revoke left %v", left)
	}
}

func TestAnImportRefusesALeaseThatTheLastReleaseCutInTwo(t *testing.T) {
	t.Parallel()
	const config = "shards: [leases, events]"
	takeTurn(t)
	cluster := harness.New(t, harness.Options{Config: config})
	current := cluster.Executable
	cluster.Executable = harness.Release(t, harness.SecondRelease)
	cluster.Up()
	main, other := cluster.StartEtcd(0), cluster.StartEtcd(0)
	theirs := cluster.Dial(nil, other)
	leased(t, theirs, 1, 600, events+"ns/a", "/registry/leases/ns/a")
	importing := []string{"import", "--from", main, "--override", events + "=" + other, "--override", "/registry/leases/=" + other}
	succeed(t, cluster, importing...)
	cluster.Stop()
	cluster.Executable = current
	cluster.Up()

	importing = append(importing, noResources, "--cut-over")
	refuse(t, cluster, "start again with a new cluster", importing...)
	must(theirs.Put(t.Context(), events+"ns/b", "x", clientv3.WithLease(1)))(t)
	second := harness.Start(t, harness.Options{Config: config})
	succeed(t, second, importing...)
	if left := must(second.Client("").TimeToLive(t.Context(), 1, clientv3.WithAttachedKeys()))(t); len(left.Keys) != 3 {
		t.Errorf("the lease has the keys %q", left.Keys)
	}
}

func TestALeaseGoesByTheKeysThatItHasAtTheCutover(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	main, other, ours := cluster.StartEtcd(bump), cluster.StartEtcd(bump), cluster.Client("default")
	leased(t, ours, 1, 300, events+"ns/a")
	leased(t, ours, 2, 300, events+"ns/b")
	leased(t, ours, 3, 300) // with no key, it is granted in the main etcd after the copy
	var comingBack sync.Once
	link := relay(t, cluster, main, func(ctx context.Context, c etcdCall) (proto.Message, error) {
		if c.is("LeaseGrant") {
			comingBack.Do(func() {
				must(ours.Revoke(t.Context(), 1))(t)
				leased(t, ours, 1, 600)
				must(ours.Put(t.Context(), events+"ns/c", object, clientv3.WithLease(3)))(t)
			})
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", "--to", link, "--override", events+"="+other, "--cut-over")
	inMain, inOther := cluster.Dial(nil, main), cluster.Dial(nil, other)
	if ttl := must(inMain.TimeToLive(t.Context(), 1))(t).GrantedTTL; ttl != 600 {
		t.Errorf("in the main etcd, the lease with no key has a TTL of %d, want 600", ttl)
	}
	expectEnded(t, inOther, 1)
	for _, id := range []clientv3.LeaseID{2, 3} {
		expectLease(t, inOther, id, 300)
		expectEnded(t, inMain, id)
	}
}

// kube-apiserver takes some overrides in silence, and keeps those resources in the main etcd.
func TestAnImportLeavesNoResourceInTheMainEtcd(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	mainAt, otherAt := startControlPlane(t, cluster, map[string]string{"jobs/shop/a": "x", "secrets/shop/a": "x"}), cluster.StartEtcd(0)
	main, other := cluster.Dial(nil, mainAt), cluster.Dial(nil, otherAt)
	for _, key := range []string{"/registry/configmaps/shop/a", "/registry/secrets/shop/old"} {
		must(other.Put(t.Context(), key, "x"))(t)
	}
	kubeconfig := startAPIServer(t, standIn{"secrets": main, "configmaps": other})
	importing := []string{"import", "--cut-over", kubeconfig, "--from", mainAt, "--override=/registry/configmaps/=" + otherAt}
	refuse(t, cluster, "does not keep /registry/secrets/ in", append(importing, "--override=/registry/secrets/="+otherAt)...)
	must(other.Delete(t.Context(), "/registry/secrets/shop/old"))(t)
	refuse(t, cluster, `"/registry/jobs/shop/a"`, append(importing, "--override=/registry/jobs/="+otherAt)...) // which the apiserver does not serve
	succeed(t, cluster, importing...)
	for _, key := range []string{"jobs", "secrets", "configmaps"} {
		if must(cluster.Client("").Get(t.Context(), "/registry/"+key+"/shop/a"))(t).Count != 1 {
			t.Errorf("%s were left behind", key)
		}
	}
}

// The Job is written as soon as the shards close for the load, which follows the first check of the overrides.
func TestAnImportChecksItsOverridesAgainBehindTheFence(t *testing.T) {
	t.Parallel()
	const job = "/registry/jobs/shop/a"
	cluster := start(t, small)
	from, target := startControlPlane(t, cluster, map[string]string{}), cluster.Client("")
	source := cluster.Dial(nil, from)
	single(source).fill(t, 2000, 1000)
	must(target.Get(t.Context(), job))(t)
	written := make(chan error, 1)
	go func() {
		for closed := error(nil); closed == nil; {
			_, closed = target.Get(t.Context(), job)
		}
		_, err := source.Put(t.Context(), job, "x")
		written <- err
	}()
	out, err := command{args: []string{"import", "--cut-over", noResources, "--from", from, "--override=/registry/jobs/=" + cluster.StartEtcd(0)}}.run(t, cluster)
	if tooLate := <-written; tooLate == nil && (err == nil || !strings.Contains(out, job)) {
		t.Errorf("the import did not refuse to leave the Job behind: %v\n%s", err, out)
	}
}
