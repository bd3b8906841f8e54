package kubernetes

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/conformance/harness"
)

func TestPodsOfAFullShardCarryOnAndLeave(t *testing.T) {
	needKubernetes(t)
	t.Parallel()
	store := harness.Start(t, harness.Options{Config: "shards: [{name: pods, budget: 1MiB, replicas: 1}, {name: default, replicas: 1}]"})
	client := startControlPlane(t, append(kubeFlags(t, store), "--disable-admission-plugins=ServiceAccount")...).client(0, adminToken)
	createNamespace(t, client, shop)
	pods := client.CoreV1().Pods(shop)
	full := func(err error) bool {
		if err != nil && !strings.Contains(err.Error(), "database space exceeded") {
			t.Fatal(err)
		}
		return err != nil
	}
	noise := func(words int) (text string) {
		for range words {
			text += rand.Text()
		}
		return text
	}

	var stored []*core.Pod
	for {
		pod, err := pods.Create(t.Context(), &core.Pod{ObjectMeta: named(fmt.Sprint("web-", len(stored))), Spec: core.PodSpec{
			NodeName: "n", Containers: []core.Container{{Name: "web", Image: "web", Args: []string{noise(250)}}},
		}}, metav1.CreateOptions{})
		if full(err) {
			break
		}
		stored = append(stored, pod)
	}
	// The statuses grow until the namespace has overdrawn all that it may.
	changed := 0
	for _, pod := range stored {
		pod.Status.Message = noise(500)
		if _, err := pods.UpdateStatus(t.Context(), pod, metav1.UpdateOptions{}); !full(err) {
			changed++
		}
	}
	t.Logf("%d of %d statuses grew", changed, len(stored))
	if changed == 0 || changed == len(stored) {
		t.Errorf("%d of %d statuses could grow", changed, len(stored))
	}
	for _, grace := range []time.Duration{30 * time.Second, 0} {
		for _, pod := range stored {
			must(t, pods.Delete(t.Context(), pod.Name, *metav1.NewDeleteOptions(int64(grace.Seconds()))))
		}
	}
	left, err := pods.List(t.Context(), metav1.ListOptions{})
	if must(t, err); len(left.Items) > 0 {
		t.Errorf("%d of %d pods are left", len(left.Items), len(stored))
	}
}
