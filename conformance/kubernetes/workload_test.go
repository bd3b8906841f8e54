package kubernetes

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	apps "k8s.io/api/apps/v1"
	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/kubernetes"
	"k8s.io/client-go/tools/cache"

	"example.com/keyspace.git/conformance/harness"
)

// TestControlPlane uses Kubernetes on the flags that `keyspace kube-flags` prints.
func TestControlPlane(t *testing.T) {
	needKubernetes(t)
	t.Parallel()
	for name, layout := range map[string]struct {
		config   string
		args     []string
		gateways bool
	}{
		"PortPerShard": {}, "Gateways": {gateways: true}, "UnifiedPort": {args: []string{"--unified"}},
		"Striped": {config: "shards: [leases, {name: events, stripes: 3}, {name: pods, stripes: 2}, default]"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			store := harness.Start(t, harness.Options{Config: layout.config})
			flags := append(kubeFlags(t, store, layout.args...), "--etcd-compaction-interval=10s")
			w := workload{store: store, plane: startControlPlane(t, flags...)}
			if layout.gateways && !*throughGateways && !*directGateways {
				w.plane.goThroughGateways()
			}
			w.plane.start("kube-controller-manager", "--node-monitor-grace-period=10m")
			w.plane.start("kube-scheduler")
			w.writer, w.reader = w.plane.client(0, adminToken), w.plane.client(1, adminToken)
			createNamespace(t, w.writer, shop)
			createNode(t, w.writer, "node-0")

			_ = t.Run("Deployment", w.deployment) &&
				t.Run("CustomResource", w.customResource) &&
				t.Run("PagedListAndResumedWatch", w.pagedListAndResumedWatch) &&
				t.Run("SlowWatchOfLeases", w.slowWatchOfLeases) &&
				t.Run("EventsOfAllNamespaces", w.eventsOfAllNamespaces) &&
				t.Run("NoRelistOnLeaderChange", w.noRelistOnLeaderChange) &&
				t.Run("Split", w.split) &&
				t.Run("Compaction", w.compaction) &&
				t.Run("NamespaceDeletion", w.namespaceDeletion) &&
				t.Run("NoCallSpansShards", w.noCallSpansShards)
		})
	}
}

const shop = "shop"

// A workload writes through one apiserver and reads through the other.
type workload struct {
	store          *harness.Cluster
	plane          *controlPlane
	writer, reader *kubernetes.Clientset
}

func (w *workload) deployment(t *testing.T) {
	labels := map[string]string{"app": "web"}
	_, err := w.writer.AppsV1().Deployments(shop).Create(t.Context(), &apps.Deployment{
		ObjectMeta: named("web"),
		Spec: apps.DeploymentSpec{
			Replicas: new(int32(5)), Selector: &metav1.LabelSelector{MatchLabels: labels},
			Template: core.PodTemplateSpec{
				ObjectMeta: metav1.ObjectMeta{Labels: labels},
				Spec: core.PodSpec{
					Containers:                    []core.Container{{Name: "web", Image: "web"}},
					TerminationGracePeriodSeconds: new(int64(0)), // there is no kubelet to stop it
				},
			},
		},
	}, metav1.CreateOptions{})
	must(t, err)
	w.awaitScheduled(t, 5)
	eventually(t, patience, "the scheduler's events", func() bool {
		events, err := w.reader.EventsV1().Events(shop).List(t.Context(), metav1.ListOptions{FieldSelector: "reason=Scheduled"})
		return err == nil && len(events.Items) == 5
	})
}

func (w *workload) awaitScheduled(t *testing.T, want int) {
	eventually(t, patience, fmt.Sprint(want, " pods to be scheduled"), func() bool {
		pods, err := w.reader.CoreV1().Pods(shop).List(t.Context(), metav1.ListOptions{FieldSelector: "spec.nodeName=node-0"})
		return err == nil && len(pods.Items) == want
	})
}

// customResource uses a group whose keys begin like those of Events.
func (w *workload) customResource(t *testing.T) {
	create := func(resource schema.GroupVersionResource, namespace, manifest string) error {
		var object unstructured.Unstructured
		must(t, object.UnmarshalJSON([]byte(manifest)))
		client := dynamic.NewForConfigOrDie(w.plane.config(0, adminToken))
		_, err := client.Resource(resource).Namespace(namespace).Create(t.Context(), &object, metav1.CreateOptions{})
		return err
	}
	must(t, create(schema.GroupVersionResource{Group: "apiextensions.k8s.io", Version: "v1", Resource: "customresourcedefinitions"}, "", `{
		"apiVersion": "apiextensions.k8s.io/v1", "kind": "CustomResourceDefinition", "metadata": {"name": "sales.events.example.com"},
		"spec": {"group": "events.example.com", "scope": "Namespaced", "names": {"plural": "sales", "kind": "Sale"},
			"versions": [{"name": "v1", "served": true, "storage": true, "schema": {"openAPIV3Schema": {"type": "object"}}}]}}`))
	sales := schema.GroupVersionResource{Group: "events.example.com", Version: "v1", Resource: "sales"}
	eventually(t, patience, "a custom object to be accepted", func() bool {
		return create(sales, shop, `{"apiVersion": "events.example.com/v1", "kind": "Sale", "metadata": {"name": "spring"}}`) == nil
	})
	eventually(t, patience, "the other apiserver to list it", func() bool {
		list, err := dynamic.NewForConfigOrDie(w.plane.config(1, adminToken)).Resource(sales).List(t.Context(), metav1.ListOptions{})
		return err == nil && len(list.Items) == 1
	})
}

// slowWatchOfLeases reads nothing until more has changed than the connection's buffers and a cache's queue would hold.
func (w *workload) slowWatchOfLeases(t *testing.T) {
	const changes = 80
	leases := w.writer.CoordinationV1().Leases(shop)
	lease, err := leases.Create(t.Context(), &coordination.Lease{ObjectMeta: metav1.ObjectMeta{
		Name: "large", Annotations: map[string]string{"text": strings.Repeat("x", 150<<10)},
	}}, metav1.CreateOptions{})
	must(t, err)
	slow, err := w.reader.CoordinationV1().Leases(shop).Watch(t.Context(), metav1.ListOptions{
		ResourceVersion: lease.ResourceVersion, TimeoutSeconds: new(int64(2 * patience / time.Second)),
	})
	must(t, err)
	defer slow.Stop()
	for i := range int32(changes) {
		lease.Spec.LeaseTransitions = &i
		lease, err = leases.Update(t.Context(), lease, metav1.UpdateOptions{})
		must(t, err)
	}
	for i := range int32(changes) {
		change := <-slow.ResultChan()
		if seen, ok := change.Object.(*coordination.Lease); !ok || *seen.Spec.LeaseTransitions != i {
			t.Fatalf("in place of change %d, the watch brought %q of a %T", i, change.Type, change.Object)
		}
	}
}

// pagedListAndResumedWatch uses Events, which have no cache, so that every call reaches the store.
func (w *workload) pagedListAndResumedWatch(t *testing.T) {
	const namespace = "paged"
	createNamespace(t, w.writer, namespace)
	create := func() string {
		event, err := w.writer.CoreV1().Events(namespace).Create(t.Context(), newEvent(namespace), metav1.CreateOptions{})
		must(t, err)
		return event.Name
	}
	var before, during, listed []string
	for range 45 {
		before = append(before, create())
	}
	events, options := w.reader.CoreV1().Events(namespace), metav1.ListOptions{Limit: 10}
	var version string
	for more := true; more; more = options.Continue != "" {
		page, err := events.List(t.Context(), options)
		must(t, err)
		for _, event := range page.Items {
			listed = append(listed, event.Name)
		}
		if left := page.RemainingItemCount; left != nil && len(listed)+int(*left) != len(before) {
			t.Errorf("after %d events, %d are said to remain of %d", len(listed), *left, len(before))
		}
		options.Continue, version = page.Continue, page.ResourceVersion
		during = append(during, create())
	}
	if slices.Sort(before); !slices.Equal(listed, before) {
		t.Errorf("the pages hold %v, want %v", listed, before)
	}
	for _, want := range during {
		watcher, err := events.Watch(t.Context(), metav1.ListOptions{ResourceVersion: version})
		must(t, err)
		version = expectAdded(t, watcher, want)
		watcher.Stop()
	}
}

func expectAdded(t *testing.T, watcher watch.Interface, name string) (resourceVersion string) {
	t.Helper()
	select {
	case event := <-watcher.ResultChan():
		if object, ok := event.Object.(metav1.Object); ok && event.Type == watch.Added && object.GetName() == name {
			return object.GetResourceVersion()
		}
		t.Fatalf("the watch gave %v, want %s to be added", event, name)
	case <-time.After(patience):
		t.Fatalf("the watch did not deliver %s", name)
	}
	return ""
}

// eventsOfAllNamespaces does what an exporter's informer does: a list in pages, and then a watch.
func (w *workload) eventsOfAllNamespaces(t *testing.T) {
	everywhere := w.reader.CoreV1().Events("")
	informer := cache.NewSharedInformer(&cache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
			o.Limit = 7
			return everywhere.List(ctx, o)
		},
		WatchFuncWithContext: everywhere.Watch,
	}, &core.Event{}, 0)
	go informer.RunWithContext(t.Context())
	eventually(t, patience, "the informer to sync", informer.HasSynced)
	for _, namespace := range []string{shop, "paged"} {
		_, err := w.writer.CoreV1().Events(namespace).Create(t.Context(), newEvent(namespace), metav1.CreateOptions{})
		must(t, err)
	}
	eventually(t, patience, "the informer to have every event", func() bool {
		all, err := everywhere.List(t.Context(), metav1.ListOptions{})
		return err == nil && len(all.Items) > 50 && len(informer.GetStore().List()) == len(all.Items)
	})
}

func (w *workload) noRelistOnLeaderChange(t *testing.T) {
	const fills = "apiserver_watch_cache_initializations_total"
	events := w.reader.CoreV1().Events("paged")
	list, err := events.List(t.Context(), metav1.ListOptions{Limit: 1})
	must(t, err)
	watcher, err := events.Watch(t.Context(), metav1.ListOptions{ResourceVersion: list.ResourceVersion})
	must(t, err)
	defer watcher.Stop()
	before := w.plane.metric(fills)

	doomed := []string{"main-a", "leases-a", "events-a"} // routers
	for _, shard := range w.store.Status().Shards {
		doomed = append(doomed, w.store.Leader(shard.Name))
	}
	w.store.Kill(doomed...)
	w.store.WaitReady()

	var event *core.Event
	eventually(t, patience, "an event to be stored", func() bool {
		event, err = w.writer.CoreV1().Events("paged").Create(t.Context(), newEvent("paged"), metav1.CreateOptions{})
		return err == nil
	})
	expectAdded(t, watcher, event.Name)
	_, err = w.writer.AppsV1().Deployments(shop).Patch(t.Context(), "web", "application/merge-patch+json",
		[]byte(`{"spec": {"replicas": 8}}`), metav1.PatchOptions{})
	must(t, err)
	w.awaitScheduled(t, 8)
	if after := w.plane.metric(fills); before == 0 || after != before {
		t.Errorf("watch caches had been filled %v times before the leaders were killed, and %v times after", before, after)
	}
}

// split moves ConfigMaps to a new shard, of which the apiservers' flags know nothing.
func (w *workload) split(t *testing.T) {
	old, err := w.writer.CoreV1().ConfigMaps(shop).Create(t.Context(), &core.ConfigMap{ObjectMeta: named("prices")}, metav1.CreateOptions{})
	must(t, err)
	if out, err := w.store.Run("split", "--dir", w.store.Dir, "/registry/configmaps/", "configmaps"); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	old.Data = map[string]string{"tea": "2"}
	updated, err := w.writer.CoreV1().ConfigMaps(shop).Update(t.Context(), old, metav1.UpdateOptions{})
	must(t, err)
	eventually(t, patience, "the other apiserver's cache to have the update", func() bool {
		cached, err := w.reader.CoreV1().ConfigMaps(shop).Get(t.Context(), "prices", metav1.GetOptions{ResourceVersion: "0"})
		return err == nil && cached.ResourceVersion == updated.ResourceVersion
	})
}

// compaction waits for the apiservers' own compactor to reach a shard other than the default one.
func (w *workload) compaction(t *testing.T) {
	events := w.reader.CoreV1().Events("paged")
	page, err := events.List(t.Context(), metav1.ListOptions{Limit: 1})
	must(t, err)
	_, err = events.Create(t.Context(), newEvent("paged"), metav1.CreateOptions{})
	must(t, err)
	eventually(t, patience, "the continued list to expire", func() bool {
		_, err := events.List(t.Context(), metav1.ListOptions{Limit: 1, Continue: page.Continue})
		return apierrors.IsResourceExpired(err)
	})
	revision, err := strconv.ParseInt(page.ResourceVersion, 10, 64)
	must(t, err)
	if _, err := w.store.Client("events").Get(t.Context(), "/registry/events/", clientv3.WithRev(revision)); !errors.Is(err, rpctypes.ErrCompacted) {
		t.Errorf("reading the event shard at revision %d: %v, want it compacted", revision, err)
	}
}

func (w *workload) namespaceDeletion(t *testing.T) {
	must(t, w.writer.CoreV1().Namespaces().Delete(t.Context(), shop, metav1.DeleteOptions{}))
	eventually(t, patience, "the namespace to go", func() bool {
		_, err := w.reader.CoreV1().Namespaces().Get(t.Context(), shop, metav1.GetOptions{})
		return apierrors.IsNotFound(err)
	})
	all, err := w.store.Client("").Get(t.Context(), "/registry/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	must(t, err)
	for _, kv := range all.Kvs {
		if strings.Contains(string(kv.Key), "/"+shop+"/") {
			t.Errorf("%s is left", kv.Key)
		}
	}
}

// noCallSpansShards looks for refusals of the calls that an apiserver makes by itself, such as its counts of objects.
func (w *workload) noCallSpansShards(t *testing.T) {
	logs, err := filepath.Glob(filepath.Join(w.plane.dir, "apiserver-*.log"))
	if err != nil || len(logs) == 0 {
		t.Fatal("no logs", err)
	}
	for _, name := range logs {
		text, err := os.ReadFile(name)
		must(t, err)
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, "this port serves shard") || strings.Contains(line, "must stay within one s") {
				t.Error(line)
			}
		}
	}
}
