package kubernetes

import (
	"context"
	"errors"
	"flag"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/procfs"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"

	"example.com/keyspace.git/conformance/harness"
)

var eventCost = flag.Duration("event-cost", 0, "TestEventCost: how long each of its three rounds lasts")

// The apiservers have another etcd prefix here, so the cap also shows that namespaces are found under it.
func TestACapIsA500AndAFlowSchemaA429(t *testing.T) {
	needKubernetes(t)
	t.Parallel()
	store := harness.Start(t, harness.Options{Config: "{etcd_prefix: /clusters/a, shards: [leases, events]}"})
	plane := startControlPlane(t, kubeFlags(t, store)...)
	admin, kubelet := plane.client(0, adminToken), plane.client(0, kubeletToken)
	createNamespace(t, admin, shop)
	createNamespace(t, admin, "quiet")
	create := func(namespace string) (code int, retryAfter bool) {
		err := kubelet.CoreV1().RESTClient().Post().Namespace(namespace).Resource("events").Body(newEvent(namespace)).
			MaxRetries(0).Do(t.Context()).Error()
		refusal, refused := errors.AsType[*apierrors.StatusError](err)
		if !refused {
			if err != nil {
				t.Error(err)
			}
			return http.StatusCreated, false
		}
		_, retryAfter = apierrors.SuggestsClientDelay(err)
		return int(refusal.Status().Code), retryAfter
	}
	limit := func(args ...string) string {
		out, err := store.Run(append([]string{"cap", shop}, args...)...)
		if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return out
	}

	limit("--rate", "0", "--shard", "events", "--dir", store.Dir)
	if code, retryAfter := create(shop); code != http.StatusInternalServerError || retryAfter {
		t.Errorf("under a cap: %d, with Retry-After: %v", code, retryAfter)
	}
	applyFlowControl(t, admin, []byte(limit("--flowschema")))
	eventually(t, patience, "a 429 with Retry-After", func() bool {
		var toldToWait atomic.Bool
		var writing sync.WaitGroup
		for range 64 {
			writing.Go(func() {
				if code, retryAfter := create(shop); code == http.StatusTooManyRequests && retryAfter {
					toldToWait.Store(true)
				}
			})
		}
		writing.Wait()
		return toldToWait.Load()
	})
	if code, _ := create("quiet"); code != http.StatusCreated {
		t.Errorf("in another namespace: %d", code)
	}
}

// TestEventCost measures how many Events an apiserver stores for each second of CPU that it uses.
func TestEventCost(t *testing.T) {
	if needKubernetes(t); *eventCost == 0 {
		t.Skip("a measurement: give -event-cost")
	}
	plane := startControlPlane(t, kubeFlags(t, harness.Start(t, harness.Options{}))...)
	createNamespace(t, plane.client(0, adminToken), shop)
	apiserver, err := procfs.NewProc(plane.processes[0].Pid)
	must(t, err)
	cpu := func() float64 {
		stat, err := apiserver.Stat()
		must(t, err)
		return stat.CPUTime()
	}
	clients := []*kubernetes.Clientset{plane.client(0, kubeletToken), plane.client(0, kubeletToken)}
	for range 3 {
		for _, writers := range []int{2, 64} {
			ctx, cancel := context.WithTimeout(t.Context(), *eventCost/2)
			var stored atomic.Int64
			var writing sync.WaitGroup
			before := cpu()
			for i := range writers {
				writing.Go(func() {
					for ctx.Err() == nil {
						if _, err := clients[i%len(clients)].CoreV1().Events(shop).Create(ctx, newEvent(shop), metav1.CreateOptions{}); err == nil {
							stored.Add(1)
						}
					}
				})
			}
			writing.Wait()
			cancel()
			n := float64(stored.Load())
			t.Logf("%2d writers: %.0f Events/s, %.0f for each core-second", writers, n/(*eventCost/2).Seconds(), n/(cpu()-before))
		}
	}
}
