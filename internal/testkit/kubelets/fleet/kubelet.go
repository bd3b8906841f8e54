package fleet

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
)

// A kubelet runs the pods that its watch brings. It is safe for concurrent use.
type kubelet struct {
	client         *coreclient.CoreV1Client // within a kubelet's limit on calls
	notes          *notebook
	informers      *informers
	statuses       *statusQueue
	events         *eventQueue
	longestBackoff time.Duration
	address        netip.Addr // the node's. Its pods have the 254 after it

	mu      sync.Mutex
	workers map[ObjectName]*podWorker
	started int
}

// nodeAddress gives each node a /24 of its own for the first 65,536 nodes. No packet goes there.
func nodeAddress(number int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, byte(number >> 8), byte(number), 1})
}

func (k *kubelet) seePod(o object) {
	pod := o.(*corev1.Pod)
	name := ObjectName{pod.Namespace, pod.Name}
	k.statuses.see(pod)
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.workers[name] == nil {
		k.workers[name] = k.startWorkerLocked(name, pod)
	}
	if pod.DeletionTimestamp != nil {
		k.workers[name].beginDeletion()
	}
}

func (k *kubelet) startWorkerLocked(name ObjectName, pod *corev1.Pod) *podWorker {
	ip := k.address.As4()
	ip[3] += byte(1 + k.started%253)
	k.started++
	ctx, cancel := context.WithCancel(k.informers.ctx)
	w := &podWorker{
		kubelet: k, name: name, subject: newEventSubject(pod), account: pod.Spec.ServiceAccountName, mounts: mountedBy(pod),
		crashes: crashes(pod), hasProbe: pod.Spec.Containers[0].ReadinessProbe != nil, failProbe: make(chan struct{}), beginDeletion: cancel,
		state: container{hostIP: k.address.String(), ip: netip.AddrFrom4(ip).String(), podAccepted: time.Now()},
	}
	go w.run(ctx)
	return w
}

func (k *kubelet) forgetPod(name ObjectName) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.workers[name] == nil { // which the mirror has reported
		return
	}
	k.workers[name].beginDeletion()
	delete(k.workers, name)
	k.statuses.forget(name)
}

// failAProbe has one of the node's pods in those namespaces fail its readiness probe for a while, if that pod is ready.
func (k *kubelet) failAProbe(namespaces []string) {
	k.mu.Lock()
	workers := slices.Collect(maps.Values(k.workers))
	k.mu.Unlock()
	workers = slices.DeleteFunc(workers, func(w *podWorker) bool { return !slices.Contains(namespaces, w.name.Namespace) })
	if len(workers) == 0 {
		return
	}
	select {
	case workers[rand.IntN(len(workers))].failProbe <- struct{}{}:
	default:
	}
}

// changeReadiness has healthy pods at random fail their probes, until ctx ends. Each failure is two changes.
// It spares the Deployments that are timed until all their pods are ready.
func (c *Crew) changeReadiness(ctx context.Context) {
	namespaces := c.AppNamespaces()
	arrive(ctx, c.Pods.ReadinessRate*c.share()/2, func(time.Time) { c.nodes[rand.IntN(len(c.nodes))].kubelet.failAProbe(namespaces) })
}
