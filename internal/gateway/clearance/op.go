package clearance

import (
	admissionregistration "k8s.io/api/admissionregistration/v1"
	coordination "k8s.io/api/coordination/v1"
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

// An Op is a kind of write that the gateway can make for a node.
type Op int

// The ops.
const (
	CreateEvent Op = iota
	PatchEvent
	UpdateLease // the node's own
	opCount
)

var ops = [opCount]struct {
	resource  Resource
	verb      string                              // to authorizers and the audit policy
	operation admissionregistration.OperationType // to admission
}{
	CreateEvent: {Events, "create", admissionregistration.Create},
	PatchEvent:  {Events, "patch", admissionregistration.Update},
	UpdateLease: {Leases, "update", admissionregistration.Update},
}

// Resource returns what the op writes.
func (o Op) Resource() Resource { return ops[o].resource }

func (o Op) String() string { return ops[o].verb + " " + string(o.Resource()) }
