package fleet

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/client-go/rest"
)

// ConfigUpdates is the flow of an administrator's changes to ConfigMaps and Secrets, which every node that uses one must see.
const ConfigUpdates = "config updates"

// informers are all the watches of a node. They are safe for concurrent use.
type informers struct {
	ctx     context.Context // in which they run
	node    string
	notes   *notebook
	streams bool

	mu      sync.Mutex
	fixed   []*informer
	mounted map[mountedObject]*sharedInformer
}

// A mountedObject is a ConfigMap or a Secret.
type mountedObject struct {
	resource string
	ObjectName
}

type sharedInformer struct {
	*informer
	pods int
}

func (all *informers) build(client rest.Interface, of selection, see func(object)) *informer {
	return &informer{mirror: mirror{selection: of, node: all.node, notes: all.notes, see: see}, client: client, streams: all.streams}
}

// keep starts a watch that lasts as long as the node.
func (all *informers) keep(i *informer) {
	all.mu.Lock()
	defer all.mu.Unlock()
	i.start(all.ctx)
	all.fixed = append(all.fixed, i)
}

// keepKubelets starts the watches that every kubelet has, besides those of its Node and its pods.
func (all *informers) keepKubelets(client rest.Interface) {
	all.keep(all.build(client, selecting("services", "", "", "spec.clusterIP!=None"), nil))
	all.keep(all.build(client, selecting("csidrivers", "", "", ""), nil))
	all.keep(all.build(client, selecting("runtimeclasses", "", "", ""), nil))
}

// keepProxies starts kube-proxy's watches.
func (all *informers) keepProxies(client rest.Interface) {
	const proxied = "!" + corev1.IsHeadlessService + ",!service.kubernetes.io/service-proxy-name"
	all.keep(all.build(client, selecting("nodes", "", "", "metadata.name="+all.node), nil))
	all.keep(all.build(client, selecting("services", "", proxied, "spec.clusterIP!=None"), nil))
	all.keep(all.build(client, selecting("endpointslices", "", proxied, ""), nil))
	all.keep(all.build(client, selecting("servicecidrs", "", proxied, ""), nil))
}

// mount returns the watch of an object, which the node's pods share. The caller must unmount it.
func (all *informers) mount(client rest.Interface, o mountedObject) *informer {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.mounted[o] == nil {
		i := all.build(client, selecting(o.resource, o.Namespace, "", "metadata.name="+o.Name), all.timeEdits())
		i.shortestWatch = 30 * time.Minute
		i.start(all.ctx)
		all.mounted[o] = &sharedInformer{informer: i}
	}
	all.mounted[o].pods++
	return all.mounted[o].informer
}

// timeEdits returns a function that notes how late each edit of one object arrives, from now on.
func (all *informers) timeEdits() func(object) {
	last := time.Now().UnixNano()
	return func(o object) {
		if sent := annotatedNumber(o, MarkAnnotation); sent > last {
			last = sent
			all.notes.deliver(ConfigUpdates, time.Since(time.Unix(0, sent)))
		}
	}
}

func (all *informers) unmount(o mountedObject) {
	all.mu.Lock()
	defer all.mu.Unlock()
	shared := all.mounted[o]
	shared.pods--
	if shared.pods == 0 {
		shared.stop()
		delete(all.mounted, o)
	}
}

func (all *informers) running() []*informer {
	all.mu.Lock()
	defer all.mu.Unlock()
	running := slices.Clone(all.fixed)
	for shared := range maps.Values(all.mounted) {
		running = append(running, shared.informer)
	}
	return running
}

// mountedBy returns the objects in a pod's volumes.
func mountedBy(pod *corev1.Pod) (objects []mountedObject) {
	add := func(resource, name string) {
		objects = append(objects, mountedObject{resource, ObjectName{pod.Namespace, name}})
	}
	for _, volume := range pod.Spec.Volumes {
		switch {
		case volume.ConfigMap != nil:
			add("configmaps", volume.ConfigMap.Name)
		case volume.Secret != nil:
			add("secrets", volume.Secret.SecretName)
		case volume.Projected != nil:
			for _, source := range volume.Projected.Sources {
				if source.ConfigMap != nil {
					add("configmaps", source.ConfigMap.Name)
				}
				if source.Secret != nil {
					add("secrets", source.Secret.Name)
				}
			}
		}
	}
	return objects
}
