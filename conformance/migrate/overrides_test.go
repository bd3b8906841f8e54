package migrate

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/testkit/knownbug"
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

// Nothing in the main etcd shows that there are CronJobs in another.
func TestAnImportNeedsTheApiserversOverrides(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	other := cluster.StartEtcd(0)
	must(cluster.Dial(nil, other).Put(t.Context(), "/registry/cronjobs/shop/a", "x"))(t)
	importing := []string{"import", "--from", startControlPlane(t, cluster, map[string]string{"cronjobs/shop/old": "from before the override"}), "--cut-over"}
	refuse(t, cluster, "copy their --etcd-servers-overrides", importing...)
	refuse(t, cluster, "is empty", append(importing, "--etcd-servers-overrides=")...)
	for _, bad := range []string{"cronjobs", "batch/cronjobs#", "None", "--etcd-servers-overrides=/events#https://a:2379", "/events#https://a:2379 /pods#https://b:2379"} {
		refuse(t, cluster, "want group/resource#URLS", append(importing, "--etcd-servers-overrides="+bad)...)
	}
	importing = append(importing, "--etcd-servers-overrides=batch/cronjobs#https://a:2379;https://b:2379,networking.k8s.io/ingresses#https://a:2379")
	refuse(t, cluster, "--override /registry/cronjobs/=https://a:2379,https://b:2379", importing...)
	importing = append(importing, "--override", "/registry/cronjobs/="+other)
	refuse(t, cluster, "--override /registry/ingress/=https://a:2379", importing...)
	succeed(t, cluster, append(importing, "--override", "/registry/ingress/="+other)...)
	if must(cluster.Client("").Get(t.Context(), "/registry/cronjobs/shop/a"))(t).Count != 1 {
		t.Error("the CronJob was left behind")
	}
}

func TestAnImportLeavesNoKeyInAnOverridesEtcd(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	other := cluster.StartEtcd(0)
	for _, key := range []string{"compact_rev_key", "/registry/events/shop/a", "/registry/ingress/shop/a"} {
		must(cluster.Dial(nil, other).Put(t.Context(), key, "x"))(t)
	}
	importing := []string{"import", noOverrides, "--from", startControlPlane(t, cluster, map[string]string{}), "--cut-over", "--override", events + "=" + other, "--override"}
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
	must(ours.Put(t.Context(), events+"ns/b", "x", clientv3.WithLease(2)))(t)
	succeed(t, cluster, "export", restartAll, "--to", main, "--override", override, "--cut-over")
	second := harness.Start(t, harness.Options{Config: "shards: [events]"})
	succeed(t, second, "import", noOverrides, "--from", main, "--override", override, "--cut-over")
	expectLease(t, second.Client("events"), 1, 600)
	expectLease(t, second.Client("events"), 2, 600)
}

func TestAnOverridesLeaseStaysOneLeaseInTwoShards(t *testing.T) {
	t.Parallel()
	cluster := start(t, "shards: [leases, events]")
	main, other, ours := cluster.StartEtcd(0), cluster.StartEtcd(0), cluster.Client("")
	leased(t, cluster.Dial(nil, other), 1, 600, events+"ns/a", "/registry/leases/ns/a")
	succeed(t, cluster, "import", noOverrides, "--from", main, "--override", events+"="+other, "--override", "/registry/leases/="+other, "--cut-over")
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

	importing = append(importing, noOverrides, "--cut-over")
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
				must(ours.Put(t.Context(), events+"ns/c", "x", clientv3.WithLease(3)))(t)
			})
		}
		return c.send(ctx)
	})
	succeed(t, cluster, "export", restartAll, "--to", link, "--override", events+"="+other, "--cut-over")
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
	other := cluster.StartEtcd(0)
	must(cluster.Dial(nil, other).Put(t.Context(), "/registry/services/endpoints/shop/a", "x"))(t)
	importing := []string{"import", "--cut-over", "--from", startControlPlane(t, cluster, map[string]string{"jobs/shop/a": "x", "services/specs/shop/a": "x"})}
	honoured, exact := "--etcd-servers-overrides=/endpoints#"+other, "--override=/registry/services/endpoints/="+other
	refuse(t, cluster, `"/registry/jobs/shop/a"`, append(importing, honoured+",batch.volcano.sh/jobs#"+other, exact, "--override=/registry/jobs/="+other)...)
	refuse(t, cluster, `"/registry/services/specs/shop/a"`, append(importing, honoured, "--override=/registry/services/="+other)...)
	refuse(t, cluster, "two etcds for endpoints", append(importing, honoured+",example.com/endpoints#https://b:2379", exact)...)
	succeed(t, cluster, append(importing, honoured, exact)...)
	for _, key := range []string{"jobs", "services/specs", "services/endpoints"} {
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
	out, err := command{args: []string{"import", "--cut-over", noOverrides, "--from", from, "--override=/registry/jobs/=" + cluster.StartEtcd(0)}}.run(t, cluster)
	if tooLate := <-written; tooLate == nil && (err == nil || !strings.Contains(out, job)) {
		t.Errorf("the import did not refuse to leave the Job behind: %v\n%s", err, out)
	}
}

func TestAnImportRefusesAFlagThatEtcdShowsToBeWrong(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	const command = "k8s\x00\x1a\x0ekube-apiserver\x1aZ--etcd-servers-overrides=example.com/widgets#https://a:2379,batch/cronjobs#https://a:2379\x1a\x05--v=2"
	endpoint := startControlPlane(t, cluster, map[string]string{"pods/kube-system/kube-apiserver-a": command, "ranges/servicenodeports": "x"})
	must(cluster.Dial(nil, endpoint).Delete(t.Context(), "/registry/leases/", clientv3.WithPrefix()))(t)
	other := cluster.StartEtcd(0)
	for _, key := range []string{"/registry/cronjobs/shop/a", "/registry/leases/kube-node-lease/a"} {
		must(cluster.Dial(nil, other).Put(t.Context(), key, "x"))(t)
	}
	importing := []string{"import", noOverrides, "--from", endpoint, "--cut-over"}
	refuse(t, cluster, "keeps batch/cronjobs in another etcd", importing...)
	importing = append(importing, "--override", "/registry/cronjobs/="+other)
	refuse(t, cluster, "the Leases are in an etcd that would be left behind", importing...)
	succeed(t, cluster, append(importing, "--override", "/registry/leases/="+other)...)
}

func TestAnImportRefusesAWrongFlagOfWhichEtcdShowsNothing(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	must(cluster.Dial(nil, cluster.StartEtcd(0)).Put(t.Context(), "/registry/cronjobs/shop/a", "x"))(t)
	succeed(t, cluster, "import", noOverrides, "--from", startControlPlane(t, cluster, map[string]string{}), "--cut-over")
	count := func(key string) int64 { return must(cluster.Client("").Get(t.Context(), key))(t).Count }
	if count("/registry/pods/shop/a") != 1 {
		t.Error("a key of the main etcd was left behind")
	}
	var left error
	if count("/registry/cronjobs/shop/a") == 0 {
		left = errors.New("the CronJob was left behind")
	}
	knownbug.Shows(t, "an import believes a wrong --etcd-servers-overrides if the apiservers are not pods, and tell it nothing", left)
}

func TestAnImportReadsAnApiserversPodThoughTheMainEtcdHasOldKeys(t *testing.T) {
	t.Parallel()
	const flag, secrets = "--etcd-servers-overrides", "/secrets#https://a.example.internal.net:2379"
	const ignored = "/leases#https://a:2379,events.k8s.io/events#https://a:2379,example.com/pods#https://a:2379"
	cluster := start(t, small)
	endpoint, other := startControlPlane(t, cluster, map[string]string{"secrets/shop/old": "x"}), cluster.StartEtcd(0)
	must(cluster.Dial(nil, other).Put(t.Context(), "/registry/secrets/shop/new", "x"))(t)
	words := func(field protowire.Number, words ...string) string {
		var encoded []byte
		for _, word := range words {
			encoded = protowire.AppendString(protowire.AppendTag(encoded, field, protowire.BytesType), word)
		}
		return string(encoded)
	}
	const command, args = 3, 4 // a container's fields
	importing := []string{"import", noOverrides, "--from", endpoint, "--cut-over"}
	for _, pod := range []string{
		words(command, flag+"="+secrets),
		words(command, flag, secrets),
		words(args, flag, secrets),
		words(args, "--etcd_servers_overrides", ignored+","+secrets),
		words(command, "sh", "-c", "kube-apiserver "+flag+" \\\n '"+secrets+"'"),
		`{"command":["` + flag + `","` + secrets + `"]}`,
		words(args, flag, ignored, flag, secrets),
	} {
		must(cluster.Dial(nil, endpoint).Put(t.Context(), "/registry/pods/kube-system/kube-apiserver-a", pod))(t)
		refuse(t, cluster, "keeps /secrets in another etcd", importing...)
	}
	succeed(t, cluster, append(importing, "--override", "/registry/secrets/="+other)...)
}

func TestAnImportRefusesNoOverridesIfAnApiserversPodTakesThemFromAVariable(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint := startControlPlane(t, cluster, map[string]string{"pods/kube-system/kube-apiserver-a": "--etcd-servers-overrides=$(OVERRIDES)"})
	importing := []string{"import", noOverrides, "--from", endpoint, "--cut-over"}
	refuse(t, cluster, "from a variable", importing...)
	other := cluster.StartEtcd(0)
	must(cluster.Dial(nil, other).Put(t.Context(), "/registry/secrets/shop/a", "x"))(t)
	succeed(t, cluster, append(importing, "--override", "/registry/secrets/="+other)...)
}

func TestAnImportRefusesKubeadmsControlPlaneWithoutItsPods(t *testing.T) {
	t.Parallel()
	cluster := start(t, small)
	endpoint, other := startControlPlane(t, cluster, map[string]string{"configmaps/kube-system/kubeadm-config": "x"}), cluster.StartEtcd(0)
	must(cluster.Dial(nil, endpoint).Delete(t.Context(), "/registry/pods/", clientv3.WithPrefix()))(t)
	must(cluster.Dial(nil, other).Put(t.Context(), "/registry/pods/kube-system/kube-apiserver-a", "--etcd-servers-overrides=/pods#"+other))(t)
	importing := []string{"import", noOverrides, "--from", endpoint, "--cut-over"}
	refuse(t, cluster, "the Pods are in an etcd that would be left behind", importing...)
	succeed(t, cluster, append(importing, "--override", "/registry/pods/="+other)...)
}

func TestAnImportRefusesAWrongFlagThatHidesTheApiserversPods(t *testing.T) {
	t.Parallel()
	const pod = "/registry/pods/kube-system/kube-apiserver-a"
	cluster := start(t, small)
	other := cluster.StartEtcd(0)
	must(cluster.Dial(nil, other).Put(t.Context(), pod, "--etcd-servers-overrides=/pods#"+other))(t)
	succeed(t, cluster, "import", noOverrides, "--from", startControlPlane(t, cluster, map[string]string{}), "--cut-over")
	var left error
	if must(cluster.Client("").Get(t.Context(), pod))(t).Count == 0 {
		left = errors.New("the Pods were left behind")
	}
	knownbug.Shows(t, "an import believes a wrong --etcd-servers-overrides that leaves out the Pods, if the apiservers tell it nothing", left)
}
