package kubernetes

import (
	"testing"
	"time"

	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/kubernetes"
)

func named(name string) metav1.ObjectMeta { return metav1.ObjectMeta{Name: name} }

func createNamespace(t *testing.T, client *kubernetes.Clientset, name string) {
	_, err := client.CoreV1().Namespaces().Create(t.Context(), &core.Namespace{ObjectMeta: named(name)}, metav1.CreateOptions{})
	must(t, err)
}

// createNode registers a ready node and its Lease, as a kubelet would.
func createNode(t *testing.T, client *kubernetes.Clientset, name string) *coordination.Lease {
	room := core.ResourceList{core.ResourcePods: resource.MustParse("110")}
	_, err := client.CoreV1().Nodes().Create(t.Context(), &core.Node{ObjectMeta: named(name), Status: core.NodeStatus{
		Capacity: room, Allocatable: room,
		Conditions: []core.NodeCondition{{Type: core.NodeReady, Status: core.ConditionTrue, LastHeartbeatTime: metav1.Now()}},
	}}, metav1.CreateOptions{})
	must(t, err)
	lease, err := client.CoordinationV1().Leases(core.NamespaceNodeLease).Create(t.Context(), &coordination.Lease{
		ObjectMeta: named(name),
		Spec:       coordination.LeaseSpec{HolderIdentity: &name, RenewTime: &metav1.MicroTime{Time: time.Now()}},
	}, metav1.CreateOptions{})
	must(t, err)
	return lease
}

func newEvent(namespace string) *core.Event {
	return &core.Event{
		ObjectMeta:     metav1.ObjectMeta{GenerateName: "web-7d9c6b5f4-x2x9k.", Namespace: namespace},
		InvolvedObject: core.ObjectReference{Kind: "Pod", Namespace: namespace, Name: "web-7d9c6b5f4-x2x9k"},
		Type:           core.EventTypeWarning, Reason: "BackOff", Message: "Back-off restarting failed container web",
		Source: core.EventSource{Component: "kubelet"}, Count: 1, FirstTimestamp: metav1.Now(), LastTimestamp: metav1.Now(),
	}
}
