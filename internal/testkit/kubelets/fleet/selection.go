package fleet

import (
	"github.com/cespare/xxhash/v2"
	corev1 "k8s.io/api/core/v1"
	discoveryv1 "k8s.io/api/discovery/v1"
	networkingv1 "k8s.io/api/networking/v1"
	nodev1 "k8s.io/api/node/v1"
	storagev1 "k8s.io/api/storage/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/fields"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/kubernetes/scheme"
	"k8s.io/client-go/rest"
)

// An object is one of Kubernetes' built-in objects.
type object interface {
	metav1.Object
	runtime.Object
	Marshal() ([]byte, error)
}

// watched has the resources that nodes watch.
var watched = map[string]struct {
	groupPath string
	example   object
}{
	"pods":           {"/api/v1", &corev1.Pod{}},
	"nodes":          {"/api/v1", &corev1.Node{}},
	"services":       {"/api/v1", &corev1.Service{}},
	"configmaps":     {"/api/v1", &corev1.ConfigMap{}},
	"secrets":        {"/api/v1", &corev1.Secret{}},
	"csidrivers":     {"/apis/storage.k8s.io/v1", &storagev1.CSIDriver{}},
	"runtimeclasses": {"/apis/node.k8s.io/v1", &nodev1.RuntimeClass{}},
	"endpointslices": {"/apis/discovery.k8s.io/v1", &discoveryv1.EndpointSlice{}},
	"servicecidrs":   {"/apis/networking.k8s.io/v1", &networkingv1.ServiceCIDR{}},
}

// A selection is what a list or a watch asks for.
type selection struct {
	resource, namespace string
	labels              labels.Selector
	fields              fields.Selector
}

// selecting takes selectors that are known to be valid.
func selecting(resource, namespace, labelSelector, fieldSelector string) selection {
	parsed, err := labels.Parse(labelSelector)
	if err != nil {
		panic(err)
	}
	return selection{resource, namespace, parsed, fields.ParseSelectorOrDie(fieldSelector)}
}

func (s selection) String() string {
	return s.resource + "{" + s.fields.String() + "}"
}

// request takes a client of the core group, and uses it for any group.
func (s selection) request(client rest.Interface, o metav1.ListOptions) *rest.Request {
	o.LabelSelector, o.FieldSelector = s.labels.String(), s.fields.String()
	return client.Get().AbsPath(watched[s.resource].groupPath).NamespaceIfScoped(s.namespace, s.namespace != "").Resource(s.resource).
		VersionedParams(&o, scheme.ParameterCodec)
}

func (s selection) covers(o Summary) bool {
	return (s.namespace == "" || s.namespace == o.Namespace) && s.fields.Matches(o.Fields) && s.labels.Matches(o.Labels)
}

// A Summary is as much of an object as the checks need.
type Summary struct {
	ObjectName
	Stamp
	Labels labels.Set
	Fields fields.Set // those that nodes select by
	Status PodGist    // of a pod
}

// An ObjectName tells an object from the others of its resource.
type ObjectName struct{ Namespace, Name string }

// A Stamp tells one version of an object from any other.
type Stamp struct {
	Revision int64
	Digest   uint64 // of all its contents
	Sequence int64  // which no single change raises by more than one
}

func summarize(o object) Summary {
	encoded, _ := o.Marshal() // it was decoded from the same
	s := Summary{
		ObjectName: ObjectName{o.GetNamespace(), o.GetName()},
		Stamp:      Stamp{revision(o), xxhash.Sum64(encoded), o.GetGeneration() + annotatedNumber(o, EditsAnnotation)},
		Labels:     o.GetLabels(),
		Fields:     fields.Set{"metadata.name": o.GetName()},
	}
	switch o := o.(type) {
	case *corev1.Pod:
		s.Fields["spec.nodeName"], s.Status = o.Spec.NodeName, gistOf(&o.Status)
	case *corev1.Service:
		s.Fields["spec.clusterIP"] = o.Spec.ClusterIP
	}
	return s
}
