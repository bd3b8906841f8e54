package fleet

import (
	"context"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	utilnet "k8s.io/apimachinery/pkg/util/net"
	coordinationclient "k8s.io/client-go/kubernetes/typed/coordination/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	eventsclient "k8s.io/client-go/kubernetes/typed/events/v1"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/transport"
)

// A node is one kubelet.
type node struct {
	name      string
	load      *Load
	notes     *notebook
	events    rest.Interface
	core      *coreclient.CoreV1Client
	heartbeat heartbeat
	ledger    ledger
	// The marks of the last update of its Node that was acknowledged, and of the last that its watch brought.
	markStored, markSeen atomic.Int64
}

func (c *Crew) connect(name string, identity Identity) (*node, error) {
	secured, err := rest.TLSConfigFor(&rest.Config{TLSClientConfig: identity.TLS})
	if err != nil {
		return nil, err
	}
	config := &rest.Config{Host: "https://" + c.Fronts[0], QPS: -1, ContentConfig: rest.ContentConfig{ContentType: runtime.ContentTypeProtobuf}}
	if c.JSON {
		config.ContentType = runtime.ContentTypeJSON
	}
	if c.HTTP1 {
		secured.NextProtos = []string{"http/1.1"}
	}
	n := &node{name: name, load: &c.Load, notes: &c.notes, ledger: ledger{node: name, notes: &c.notes}}
	client := &http.Client{Transport: transport.NewUserAgentRoundTripper("kubelet/drill", utilnet.SetTransportDefaults(&http.Transport{TLSClientConfig: secured, DialContext: c.dial}))}
	if identity.Token != "" {
		client.Transport = transport.NewBearerAuthRoundTripper(identity.Token, client.Transport)
	}
	if n.core, err = coreclient.NewForConfigAndClient(config, client); err != nil {
		return nil, err
	}
	if n.events = n.core.RESTClient(); c.EventsAPI {
		events, err := eventsclient.NewForConfigAndClient(config, client)
		if err != nil {
			return nil, err
		}
		n.events = events.RESTClient()
	}
	coordination, err := coordinationclient.NewForConfigAndClient(config, client)
	if err != nil {
		return nil, err
	}
	n.heartbeat = heartbeat{client: coordination.Leases(corev1.NamespaceNodeLease), notes: n.notes, readsFirst: c.ReadLeases}
	return n, nil
}

// dial stands for a load balancer: it connects to any front that accepts.
func (c *Crew) dial(ctx context.Context, network, _ string) (conn net.Conn, err error) {
	for _, i := range rand.Perm(len(c.Fronts)) {
		if conn, err = new(net.Dialer).DialContext(ctx, network, c.Fronts[i]); err == nil {
			break
		}
	}
	return conn, err
}

func (n *node) register(ctx context.Context) error {
	now := metav1.Now()
	stored, err := n.core.Nodes().Create(ctx, &corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: n.name, Labels: map[string]string{corev1.LabelHostname: n.name}},
		Status: corev1.NodeStatus{Conditions: []corev1.NodeCondition{
			{Type: corev1.NodeReady, Status: corev1.ConditionTrue, Reason: "KubeletReady", LastHeartbeatTime: now, LastTransitionTime: now},
		}},
	}, metav1.CreateOptions{})
	if err != nil {
		return err
	}
	err = n.heartbeat.create(ctx, stored)
	outcome, why := judge(err)
	n.notes.finish(Registrations, now.Time, outcome, why)
	return err
}

func (n *node) watches() []*watcher {
	return []*watcher{
		{start: n.core.Nodes().Watch, selector: "metadata.name=" + n.name, see: n.seeNode},
		{start: n.core.Pods("").Watch, selector: "spec.nodeName=" + n.name, see: func(pod metav1.Object) {
			n.notes.wrong("%s was told of the pod %s, which nobody made", n.name, pod.GetName())
		}},
	}
}
