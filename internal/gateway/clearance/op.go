package clearance

import (
	admissionregistration "k8s.io/api/admissionregistration/v1"
	coordination "k8s.io/api/coordination/v1"
	events "k8s.io/api/events/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

// A Resource is one that the gateway can write, by its name in Kubernetes' API.
type Resource string

// The resources.
const (
	Events Resource = "events"
	Leases Resource = "leases"
)

func (r Resource) withGroup() schema.GroupResource {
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
	verb      string                              // to authorizers and the audit policy
	operation admissionregistration.OperationType // to admission
}{
	CreateEvent:  {Events, "", "create", admissionregistration.Create},
	PatchEvent:   {Events, "", "patch", admissionregistration.Update},
	UpdateLease:  {Leases, coordination.GroupName, "update", admissionregistration.Update},
	GetLease:     {Leases, coordination.GroupName, "get", ""},
	CreateSeries: {Events, events.GroupName, "create", admissionregistration.Create},
	PatchSeries:  {Events, events.GroupName, "patch", admissionregistration.Update},
}

// Resource returns what the op writes.
func (o Op) Resource() Resource { return ops[o].resource }

// API returns the resource as the op's path names it.
func (o Op) API() schema.GroupResource {
	return schema.GroupResource{Group: ops[o].group, Resource: string(o.Resource())}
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
