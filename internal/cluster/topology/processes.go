package topology

import "slices"

// A Kind is a kind of process, and the name of the command that runs it.
type Kind string

// The kinds of process.
const (
	ReplicaKind Kind = "replica"
	RouterKind  Kind = "router"
)

// A Process is what replicas and routers have in common.
type Process struct {
	Kind         Kind
	ID           string
	Class        Class
	Machine      *Machine
	AdminAddress string
	Shard        *Shard // nil for a router
	Member       uint64 // a replica's RaftID
}

// Process returns what the router has in common with a replica.
func (r *Router) Process() Process {
	return Process{RouterKind, r.ID, r.Class, r.Machine, r.AdminAddress, nil, 0}
}

// Process returns what the replica has in common with a router.
func (r *Replica) Process() Process {
	return Process{ReplicaKind, r.ID, r.Shard.Class, r.Machine, r.AdminAddress, r.Shard, r.RaftID}
}

// ProcessesAt lists the processes of the machines that have one host name or address.
func (c *Cluster) ProcessesAt(host string) []Process { return slices.Clone(c.atHost[host]) }

// index prepares the answers that would otherwise take a look at every process.
func (b *builder) index() error {
	c := b.cluster
	c.atHost = map[string][]Process{}
	for _, p := range c.Processes() {
		c.atHost[p.Machine.Host] = append(c.atHost[p.Machine.Host], p)
	}
	for _, s := range c.Shards {
		countStripesPerMachine(s.Stripes)
		countStripesPerMachine(s.Spares)
	}
	return nil
}

// Processes lists every process of the cluster, routers first.
func (c *Cluster) Processes() []Process {
	var all []Process
	for _, r := range c.Routers {
		all = append(all, r.Process())
	}
	for _, shard := range c.Shards {
		for _, r := range shard.Replicas {
			all = append(all, r.Process())
		}
	}
	return all
}
