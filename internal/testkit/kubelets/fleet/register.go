package fleet

import (
	"context"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"example.com/keyspace.git/internal/wire/pause"
)

// RepeatedRegistrations counts the further tries of nodes whose Node or Lease was not made at the first.
const RepeatedRegistrations = "registrations tried again"

const (
	// A kubelet backs off in this way, and never gives up.
	firstRegistrationWait, longestRegistrationWait = 200 * time.Millisecond, 7 * time.Second
	registrationLimit                              = 2 * time.Minute
)

func (n *node) register(ctx context.Context) error {
	now := metav1.Now()
	// Each pod asks for a tenth of a core and 128 MiB, and a node has room for twice its share and ten more.
	room := int64(2*n.load.Pods.PerNode + 10)
	capacity := corev1.ResourceList{
		corev1.ResourcePods:   *resource.NewQuantity(room, resource.DecimalSI),
		corev1.ResourceCPU:    *resource.NewMilliQuantity(100*room, resource.DecimalSI),
		corev1.ResourceMemory: *resource.NewQuantity(128<<20*room, resource.BinarySI),
	}
	labels := map[string]string{corev1.LabelHostname: n.name, PartLabel: n.load.Part}
	if n.load.Part != "" { // the scheduler looks at each zone's nodes in turn, and so soon finds one of a pod's own part
		labels[corev1.LabelTopologyZone] = n.load.Part
	}
	wanted := &corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: n.name, Labels: labels},
		Status: corev1.NodeStatus{Capacity: capacity, Conditions: []corev1.NodeCondition{
			{Type: corev1.NodeReady, Status: corev1.ConditionTrue, Reason: "KubeletReady", LastHeartbeatTime: now, LastTransitionTime: now},
		}},
	}
	ctx, cancel := context.WithTimeout(ctx, registrationLimit)
	defer cancel()
	err := n.tryToRegister(ctx, wanted, false)
	for wait := firstRegistrationWait; err != nil && pause.For(ctx, wait); wait = min(2*wait, longestRegistrationWait) {
		n.notes.count(RepeatedRegistrations)
		err = n.tryToRegister(ctx, wanted, true)
	}
	outcome, why := Judge(err)
	n.notes.finish(Registrations, now.Time, outcome, why)
	return err
}

// tryToRegister makes the Node and its Lease. If it has been tried before, either may exist.
func (n *node) tryToRegister(ctx context.Context, wanted *corev1.Node, again bool) error {
	stored, err := n.core.Nodes().Create(ctx, wanted, metav1.CreateOptions{})
	if again && apierrors.IsAlreadyExists(err) {
		stored, err = n.core.Nodes().Get(ctx, n.name, metav1.GetOptions{})
	}
	if err != nil {
		return err
	}
	err = n.heartbeat.create(ctx, stored)
	if again && apierrors.IsAlreadyExists(err) {
		n.heartbeat.lease, err = n.heartbeat.client.Get(ctx, n.name, metav1.GetOptions{})
	}
	return err
}
