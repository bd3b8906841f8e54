package fleet

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	corev1 "k8s.io/api/core/v1"
	coordinationclient "k8s.io/client-go/kubernetes/typed/coordination/v1"
	coreclient "k8s.io/client-go/kubernetes/typed/core/v1"
	eventsclient "k8s.io/client-go/kubernetes/typed/events/v1"
	"k8s.io/client-go/rest"
)

// PartLabel is on each Node, with its fleet's Part.
const PartLabel = "drill-part"

// A node is one machine, with its kubelet and its kube-proxy.
type node struct {
	name      string
	load      *Load
	notes     *notebook
	events    rest.Interface
	core      *coreclient.CoreV1Client
	proxy     *coreclient.CoreV1Client // nil without pods
	heartbeat heartbeat
	ledger    ledger
	informers informers
	kubelet   kubelet
	// The marks of the last update of its Node that was acknowledged, and of the latest that its watch brought.
	markStored, markSeen atomic.Int64
	notReady             atomic.Bool // its Node says so
}

func (c *Crew) newNode(number int, identity Identity) (*node, error) {
	name := c.NodeName(number)
	n := &node{name: name, load: &c.Load, notes: &c.notes, ledger: ledger{node: name, notes: &c.notes}}
	if err := n.connect(c, identity); err != nil {
		return nil, err
	}
	// This spreads the nodes that stream evenly among the others.
	streams := int(float64(number+1)*c.StreamingShare) > int(float64(number)*c.StreamingShare)
	n.informers = informers{ctx: c.watches, node: name, notes: n.notes, streams: streams, mounted: map[mountedObject]*sharedInformer{}}
	k := &n.kubelet
	k.notes, k.informers, k.longestBackoff, k.address = n.notes, &n.informers, c.Pods.LongestBackoff, nodeAddress(number)
	k.statuses, k.events, k.workers = newStatusQueue(k.client, n.notes), &eventQueue{node: n}, map[ObjectName]*podWorker{}
	return n, nil
}

func (n *node) connect(c *Crew, identity Identity) error {
	shared, err := c.connect("kubelet", identity.Kubelet)
	if err != nil {
		return err
	}
	var coreErr, limitedErr error
	n.core, coreErr = shared.core(noLimit)
	n.kubelet.client, limitedErr = shared.core(kubeletRate)
	events, eventsErr := eventsclient.NewForConfigAndClient(&shared.config, shared.client)
	coordination, err := coordinationclient.NewForConfigAndClient(&shared.config, shared.client)
	if err := errors.Join(coreErr, limitedErr, eventsErr, err); err != nil {
		return err
	}
	if n.events = n.core.RESTClient(); c.EventsAPI {
		n.events = events.RESTClient()
	}
	n.heartbeat = heartbeat{client: coordination.Leases(corev1.NamespaceNodeLease), notes: n.notes, readsFirst: c.ReadLeases}
	if c.Pods.PerNode == 0 {
		return nil
	}
	proxy, err := c.connect("kube-proxy", identity.ofPod(identity.ProxyToken))
	if err != nil {
		return err
	}
	n.proxy, err = proxy.core(proxyRate)
	return err
}

// startPrograms opens the node's watches, and waits until each has listed. A node without pods watches only its Node and its pods.
func (c *Crew) startPrograms(ctx context.Context, n *node, lap func(step string)) error {
	all, client := &n.informers, n.kubelet.client.RESTClient()
	if n.proxy != nil {
		n.kubelet.events.waiting = make(chan *podEvent, queuedEvents)
		c.writing.Go(func() { n.kubelet.events.run(c.writes) })
		c.writing.Go(func() { n.kubelet.statuses.run(c.writes) })
		all.keepKubelets(client)
		all.keepProxies(n.proxy.RESTClient())
	}
	all.keep(all.build(client, selecting("nodes", "", "", "metadata.name="+n.name), n.seeNode))
	pods := all.build(client, selecting("pods", "", "", "spec.nodeName="+n.name), n.kubelet.seePod)
	pods.gone = n.kubelet.forgetPod
	all.keep(pods)
	ctx, cancel := context.WithTimeout(ctx, firstListLimit)
	defer cancel()
	for _, i := range all.running() {
		if !i.awaitSync(ctx) {
			return fmt.Errorf("it could not list %v", i.selection)
		}
		lap(i.resource)
	}
	return nil
}
