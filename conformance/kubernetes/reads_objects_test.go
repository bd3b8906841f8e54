package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	core "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"example.com/keyspace.git/internal/wire/pause"
)

// The users of TestReads.
const (
	nodeA         = "system:node:o-0"
	nodeB         = "system:node:b"
	nodeC         = "system:node:c" // which loses its rights
	nodeWithToken = "system:node:any"
	kubeProxy     = "system:kube-proxy"
	agent         = "agent" // which loses its rights
	anonymous     = "system:anonymous"
	root          = "root"
)

// otherNamespace has objects with the same names as those in shop.
const otherNamespace = "bank"

// A changedKind is a resource whose objects, named o-0, o-1 and so on, are changed at random.
type changedKind struct {
	apiVersion, kind, resource string
	namespaced                 bool
	names                      int
	fields                     func(name int) string // YAML, beside the metadata
}

func fixed(fields string) func(int) string { return func(int) string { return fields } }

var (
	serviceKind = &changedKind{"v1", "Service", "services", true, 3, func(name int) string {
		return "spec: {ports: [{port: 80}], clusterIP: " + []string{"''", "''", "None"}[name] + "}"
	}}
	sliceKind        = &changedKind{"discovery.k8s.io/v1", "EndpointSlice", "endpointslices", true, 3, fixed("addressType: IPv4, endpoints: [{addresses: [10.1.0.1]}]")}
	driverKind       = &changedKind{"storage.k8s.io/v1", "CSIDriver", "csidrivers", false, 2, fixed("spec: {}")}
	runtimeClassKind = &changedKind{"node.k8s.io/v1", "RuntimeClass", "runtimeclasses", false, 2, fixed("handler: runc")}
	configMapKind    = &changedKind{"v1", "ConfigMap", "configmaps", true, 2, fixed("data: {name: o-1, resourceVersion: '1'}")}
	secretKind       = &changedKind{"v1", "Secret", "secrets", true, 2, fixed("data: {password: c2VjcmV0}")}
	nodeKind         = &changedKind{"v1", "Node", "nodes", false, 2, fixed("spec: {}")}
	podKind          = &changedKind{"v1", "Pod", "pods", true, 2, func(name int) string {
		return fmt.Sprintf("spec: {nodeName: o-%d, containers: [{name: web, image: web}]}", name)
	}}
	changedKinds = []*changedKind{serviceKind, sliceKind, driverKind, runtimeClassKind, configMapKind, secretKind, nodeKind, podKind}
)

// path returns that of the objects in a namespace, or of all.
func (k *changedKind) path(namespace string) string {
	prefix := "/apis"
	if k.apiVersion == "v1" {
		prefix = "/api"
	}
	if namespace != "" && k.namespaced {
		return path.Join(prefix, k.apiVersion, "namespaces", namespace, k.resource)
	}
	return path.Join(prefix, k.apiVersion, k.resource)
}

// Every query selects the first of these, and objects enter and leave the others' selectors.
var labelSets = []string{"{tier: web}", "{tier: db}", "{}", "{tier: cache}", "{service.kubernetes.io/headless: ''}", "{tier: web, service.kubernetes.io/service-proxy-name: other}"}

// Notes are annotations that could mislead whoever finds fields without decoding. The last fills several HTTP/2 frames.
var notes = []string{"", `"resourceVersion":"1","labels":{"tier":"web"}`, "}\n{\"type\":\"DELETED\"}\n", "<é&\u2028\\", strings.Repeat("long ", 8000)}

var changeCount atomic.Int64 // so that each write changes something

// apply creates or changes an object, and returns its version.
func (r *readsTest) apply(ctx context.Context, apiserver int, k *changedKind, namespace string, name int, labels, note string) (int64, error) {
	quoted, _ := json.Marshal(note) // a string always can be
	body := fmt.Sprintf("{apiVersion: %s, kind: %s, metadata: {name: o-%d, labels: %s, annotations: {change: '%d', note: %s}}, %s}",
		k.apiVersion, k.kind, name, labels, changeCount.Add(1), quoted, k.fields(name))
	stored, err := r.callers[root].apiservers[apiserver].CoreV1().RESTClient().Patch(types.ApplyPatchType).AbsPath(k.path(namespace), fmt.Sprint("o-", name)).
		Param("fieldManager", "test").Body([]byte(body)).MaxRetries(0).Do(ctx).Get()
	if err != nil {
		return 0, err
	}
	return changeOf("", stored).version, nil
}

// whileChanging has a writer at each apiserver. What became of a write that failed does not matter, since the histories have it.
func (r *readsTest) whileChanging(run func()) {
	ctx, stop := context.WithCancel(r.t.Context())
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for apiserver := range 2 {
		random := rand.New(rand.NewPCG(*readsSeed, uint64(1+apiserver)))
		writers.Go(func() {
			for pause.For(ctx, 15*time.Millisecond) {
				r.changeOne(apiserver, random)
			}
		})
	}
	run()
}

// changeOne may go on to a consistent read through a gateway, which must have the change.
func (r *readsTest) changeOne(apiserver int, random *rand.Rand) {
	ctx := r.t.Context()
	k, namespace := pick(random, changedKinds), pick(random, []string{shop, otherNamespace})
	name := random.IntN(k.names)
	if random.IntN(5) == 0 {
		r.callers[root].apiservers[apiserver].CoreV1().RESTClient().Delete().AbsPath(k.path(namespace), fmt.Sprint("o-", name)).Param("gracePeriodSeconds", "0").MaxRetries(0).Do(ctx)
		return
	}
	var histories []*history
	for _, h := range r.histories {
		if h.kind == k {
			histories = append(histories, h)
		}
	}
	check := &read{history: pick(random, histories), gateway: random.IntN(2), form: pick(random, []form{listConsistently, streamConsistently}), giveUpAfter: time.Second, onlyInitial: true}
	checks := random.IntN(3) == 0
	version, err := r.apply(ctx, apiserver, k, namespace, name, pick(random, labelSets), pick(random, notes))
	if err == nil && checks {
		check.atLeast = version
		r.send(ctx, check, nil)
	}
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (r *readsTest) rewriteEveryObject() {
	for _, k := range changedKinds {
		for _, namespace := range []string{shop, otherNamespace} {
			for name := range k.names {
				_, err := r.apply(r.t.Context(), 0, k, namespace, name, labelSets[0], notes[name+1])
				must(r.t, err)
			}
		}
	}
}

// createNamespacesAndPods gives the nodes their rights to ConfigMaps and Secrets.
func (r *readsTest) createNamespacesAndPods() {
	createNamespace(r.t, r.callers[root].apiservers[0], shop)
	createNamespace(r.t, r.callers[root].apiservers[0], otherNamespace)
	r.mount(nodeA, shop, "o-0")
	r.mount(nodeA, otherNamespace, "o-1")
	r.mount(nodeB, shop, "o-1")
	r.mount(nodeWithToken, otherNamespace, "o-0")
}

// mount creates a pod, named as its node, that uses a ConfigMap and a Secret of one name.
func (r *readsTest) mount(user, namespace, name string) {
	node, reference := strings.TrimPrefix(user, "system:node:"), core.LocalObjectReference{Name: name}
	_, err := r.callers[root].apiservers[0].CoreV1().Pods(namespace).Create(r.t.Context(), &core.Pod{
		ObjectMeta: named("on-" + node),
		Spec: core.PodSpec{NodeName: node, Containers: []core.Container{{Name: "web", Image: "web", EnvFrom: []core.EnvFromSource{
			{ConfigMapRef: &core.ConfigMapEnvSource{LocalObjectReference: reference}}, {SecretRef: &core.SecretEnvSource{LocalObjectReference: reference}},
		}}}},
	}, metav1.CreateOptions{})
	must(r.t, err)
}

// A query is what one user lists and watches.
type query struct {
	user           string
	kind           *changedKind
	namespace      string
	labels, fields string
}

var (
	secretOfA    = query{user: nodeA, kind: secretKind, namespace: shop, fields: "metadata.name=o-0"}
	configMapOfA = query{user: nodeA, kind: configMapKind, namespace: shop, fields: "metadata.name=o-0"}
	proxySlices  = query{user: kubeProxy, kind: sliceKind, labels: "!service.kubernetes.io/headless"}
	nodeServices = query{user: nodeA, kind: serviceKind, fields: "spec.clusterIP!=None"}

	// queries are those of a kubelet and of kube-proxy, and a few more.
	queries = []query{
		secretOfA, configMapOfA, proxySlices, nodeServices,
		{user: kubeProxy, kind: serviceKind, labels: "!service.kubernetes.io/headless,!service.kubernetes.io/service-proxy-name", fields: "spec.clusterIP!=None"},
		{user: nodeWithToken, kind: serviceKind},
		{user: kubeProxy, kind: sliceKind, namespace: shop, labels: "tier in (web,db)"},
		{user: nodeB, kind: driverKind},
		{user: nodeB, kind: runtimeClassKind},
		{user: nodeB, kind: secretKind, namespace: shop, fields: "metadata.name=o-1"},
		{user: nodeWithToken, kind: secretKind, namespace: otherNamespace, fields: "metadata.name=o-0"},
		{user: nodeA, kind: configMapKind, namespace: otherNamespace, fields: "metadata.name=o-1", labels: "tier"},
		{user: nodeA, kind: nodeKind, fields: "metadata.name=o-0"},
		{user: nodeA, kind: podKind, fields: "spec.nodeName=o-0"},
	}
)

func (q query) by(user string) query {
	q.user = user
	return q
}
