package kubernetes

import (
	"strings"
	"testing"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"keyspace/conformance/harness"
)

// TestEventsPartitionedByNamespace shows what works, and that the rest fails with a reason rather than a wrong answer.
func TestEventsPartitionedByNamespace(t *testing.T) {
	needKubernetes(t)
	t.Parallel()
	store := harness.Start(t, harness.Options{Config: "shards: [{name: events, partitions: 3, replicas: 1}, {name: default, replicas: 1}]"})
	plane := startControlPlane(t, kubeFlags(t, store)...)
	w := workload{store: store, plane: plane, writer: plane.client(0, adminToken), reader: plane.client(1, adminToken)}
	namespaces := []string{"a", "b", "c", "d", "e", shop}
	for _, namespace := range namespaces {
		createNamespace(t, w.writer, namespace)
		_, err := w.writer.CoreV1().Events(namespace).Create(t.Context(), newEvent(namespace), metav1.CreateOptions{})
		must(t, err)
	}
	everywhere := w.reader.CoreV1().Events("")
	const reason = "must stay within one shard"

	t.Run("a whole list of all namespaces", func(t *testing.T) {
		list, err := everywhere.List(t.Context(), metav1.ListOptions{})
		must(t, err)
		if len(list.Items) != len(namespaces) {
			t.Errorf("got %d events, want %d", len(list.Items), len(namespaces))
		}
	})
	t.Run("no second page of all namespaces", func(t *testing.T) {
		page, err := everywhere.List(t.Context(), metav1.ListOptions{Limit: 2})
		must(t, err)
		_, err = everywhere.List(t.Context(), metav1.ListOptions{Limit: 2, Continue: page.Continue})
		if err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("got %v", err)
		}
	})
	t.Run("no watch of all namespaces", func(t *testing.T) {
		watcher, err := everywhere.Watch(t.Context(), metav1.ListOptions{ResourceVersion: "1"})
		must(t, err)
		defer watcher.Stop()
		select {
		case event := <-watcher.ResultChan():
			if event.Type != watch.Error || !strings.Contains(event.Object.(*metav1.Status).Message, reason) {
				t.Errorf("got %v", event)
			}
		case <-time.After(patience):
			t.Error("the watch is silent")
		}
	})
	t.Run("paged lists and watches of one namespace", w.pagedListAndResumedWatch)
	plane.start("kube-controller-manager")
	t.Run("namespace deletion", w.namespaceDeletion)
}
