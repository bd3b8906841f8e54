package plan

import (
	"cmp"
	"fmt"
	"strings"
)

// podNamespaces is the number of namespaces that hold pods. A node's pods are all in one.
const podNamespaces = 100

// Prefix selects the drill's own objects of a resource, node leases excepted.
func (p *Plan) Prefix(r Resource) string { return p.Root + "/" + string(r) + "/" + p.Run + "-" }

// NamespacePrefix selects the objects in one of the drill's namespaces.
func (p *Plan) NamespacePrefix(r Resource, namespace string) string {
	return p.Prefix(r) + namespace + "/"
}

// BesideNodeLeases selects the drill's keys in the namespace of node leases.
func (p *Plan) BesideNodeLeases() string { return p.Root + "/leases/kube-node-lease/" + p.Run }

// NodeLeasePrefix selects the leases of the drill's nodes.
func (p *Plan) NodeLeasePrefix() string { return p.BesideNodeLeases() + "-" }

// CachedPrefix selects what the drill's apiservers watch of a resource.
func (p *Plan) CachedPrefix(r Resource) string {
	all := Plan{Root: p.Root, Run: cmp.Or(p.Troupe, p.Run)}
	if r == Leases {
		return all.BesideNodeLeases()
	}
	return strings.TrimSuffix(all.Prefix(r), "-")
}

// OwnPrefixes together select every key of a resource that the drill may write, and no other.
func (p *Plan) OwnPrefixes(r Resource) []string {
	if r == Leases {
		return []string{p.Prefix(r), p.BesideNodeLeases()}
	}
	return []string{p.Prefix(r)}
}

// LeaseKey is the key of a node's lease.
func (p *Plan) LeaseKey(node int) string { return fmt.Sprintf("%snode%07d", p.NodeLeasePrefix(), node) }

// NodeKey is the key of a node's status.
func (p *Plan) NodeKey(node int) string { return fmt.Sprintf("%snode%07d", p.Prefix(Nodes), node) }

// PodPrefix selects the pods of one node.
func (p *Plan) PodPrefix(node int) string {
	if p.Clients > 0 {
		return p.ForClient(node % p.Clients).PodPrefix(node / p.Clients)
	}
	return fmt.Sprintf("%sapp%02d/%s-node%07d-", p.Prefix(Pods), node%podNamespaces, p.Run, node)
}

// PodKey is the key of a pod. Pods are numbered node by node.
func (p *Plan) PodKey(pod int) string {
	return fmt.Sprintf("%s%d", p.PodPrefix(pod/p.PodsPerNode), pod%p.PodsPerNode)
}
