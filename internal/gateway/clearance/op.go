package clearance

import (
	"crypto/rand"
	"net/http"
	"slices"
	"strings"

	admissionregistration "k8s.io/api/admissionregistration/v1"
	coordination "k8s.io/api/coordination/v1"
	core "k8s.io/api/core/v1"
	events "k8s.io/api/events/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apiserver/pkg/authentication/user"
	"k8s.io/apiserver/pkg/authorization/authorizer"
)

// A Resource is one that the gateway can write, by its name in Kubernetes' API.
type Resource string

// The resources.
const (
	Events Resource = "events"
	Leases Resource = "leases"
)

// WithGroup returns the resource as an EncryptionConfiguration names it.
func (r Resource) WithGroup() schema.GroupResource {
	if r == Leases {
		return coordination.Resource(string(r))
	}
	return schema.GroupResource{Resource: string(r)}
}

// An Op is a kind of request that the gateway can make for a node.
type Op int

// The ops.
const (
	CreateEvent Op = iota
	PatchEvent
	UpdateLease // the node's own
	GetLease    // the same, which some clients read before each renewal
	// These write Events in the group events.k8s.io, which kubelets do not use.
	CreateSeries
	PatchSeries
	opCount
)

var ops = [opCount]struct {
	resource  Resource
	group     string
	method    string
	verb      string                              // to authorizers and the audit policy
	operation admissionregistration.OperationType // to admission
}{
	CreateEvent:  {Events, "", http.MethodPost, "create", admissionregistration.Create},
	PatchEvent:   {Events, "", http.MethodPatch, "patch", admissionregistration.Update},
	UpdateLease:  {Leases, coordination.GroupName, http.MethodPut, "update", admissionregistration.Update},
	GetLease:     {Leases, coordination.GroupName, http.MethodGet, "get", ""},
	CreateSeries: {Events, events.GroupName, http.MethodPost, "create", admissionregistration.Create},
	PatchSeries:  {Events, events.GroupName, http.MethodPatch, "patch", admissionregistration.Update},
}

// Resource returns what the op writes.
func (o Op) Resource() Resource { return ops[o].resource }

// API returns the resource as the op's path names it.
func (o Op) API() schema.GroupResource {
	return schema.GroupResource{Group: ops[o].group, Resource: string(o.Resource())}
}

// Attributes returns a node's request as an apiserver's audit policy sees it.
func (o Op) Attributes(node user.Info, namespace, name string) authorizer.AttributesRecord {
	groups := node.GetGroups()
	if !slices.Contains(groups, user.AllAuthenticated) && !slices.Contains(groups, user.AllUnauthenticated) {
		node = &user.DefaultInfo{Name: node.GetName(), UID: node.GetUID(), Groups: append(slices.Clip(groups), user.AllAuthenticated), Extra: node.GetExtra()}
	}
	return authorizer.AttributesRecord{
		User: node, Verb: ops[o].verb, ResourceRequest: true, APIGroup: ops[o].group, APIVersion: "v1", Resource: string(o.Resource()), Namespace: namespace, Name: name,
	}
}

// NodeNamed returns a user who has only the groups that every node has.
func NodeNamed(name string) user.Info {
	return &user.DefaultInfo{Name: NodePrefix + name, Groups: []string{user.NodesGroup, user.AllAuthenticated}}
}

// example returns a request of a made-up node, in a made-up namespace if the op allows that.
func (o Op) example() (node user.Info, namespace, name string) {
	name = "keyspace-gateway-" + strings.ToLower(rand.Text())
	node, namespace = NodeNamed(name), name
	if o.Resource() == Leases {
		namespace = core.NamespaceNodeLease
	}
	if o.Creates() {
		name = ""
	}
	return node, namespace, name
}

// Creates reports whether the op makes a new object.
func (o Op) Creates() bool { return ops[o].operation == admissionregistration.Create }

// OfKubelets reports whether kubelets make the op, so that an operator should know when it is forwarded.
func (o Op) OfKubelets() bool { return ops[o].group != events.GroupName }

func (o Op) String() string {
	if o.OfKubelets() {
		return ops[o].verb + " " + string(o.Resource())
	}
	return ops[o].verb + " " + o.API().String()
}
