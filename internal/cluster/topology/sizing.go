package topology

import (
	"cmp"
	"slices"
)

// How many stripes and routers a new cluster gets. Once it has been planned, its placement says: a new
// machine or a new build must change neither. journal/the-default-plan.md has the reason for each number.

const (
	maxNodes = 10_000_000
	// A file without `nodes` is sized by its stores, up to the largest Kubernetes cluster that is known.
	assumedNodesPerStore, mostAssumedNodes = 1000, 256_000

	// On fewer machines, one Raft group stores the flood as well, for less CPU.
	stripesFromMachines = 5
	// Without `nodes`, events get a stripe for each machine. In a spacious cluster they get one for each set, up to this many.
	mostStripesBySets = 256
	// So many machines have so many groups that, with three replicas each, a few deaths at once would often stop one.
	fiveReplicasFromMachines = 300

	// A machine with less memory is taken to have a core or two. While there are sets to spare, its stripe of events takes only so many nodes' flood.
	smallMemory, nodesPerSmallStripe = 16 << 30, 2500

	// Pods and events each get about a quarter of a machine that has every shard.
	memoryPerByte, assumedMemory = 4, 16 << 30

	nodesPerCriticalRouter, nodesPerBulkRouter = 30_000, 8000 // a core's worth, or less
	stripesPerRouter, mostDefaultRouters       = 4, 32
)

// A demand is what nodes ask of a shard: the bytes of each, and how many nodes' writes one stripe should take.
type demand struct{ bytesPerNode, mostNodes int64 }

var (
	podDemand   = demand{200_000, 30_000} // twenty pods of 10 KB that do not pack
	eventDemand = demand{400_000, 5000}   // the new Events of an hour's flood
)

// stripes goes by the smallest machine, since the hash gives every stripe as much.
func (d demand) stripes(nodes int, machines []*Machine) int {
	each := d.mostNodes
	for _, m := range machines {
		each = min(each, m.plannedMemory()/memoryPerByte/d.bytesPerNode)
	}
	return divideUp(nodes, int(max(each, 1)))
}

// plannedMemory is a plan's only measure of a machine's size.
func (m *Machine) plannedMemory() int64 { return cmp.Or(m.MemoryBytes, assumedMemory) }

// UnpackedPodBytes returns what the pods of the file's `nodes` take if they do not pack, or 0.
func (c *Cluster) UnpackedPodBytes() int64 { return int64(c.file.Nodes) * podDemand.bytesPerNode }

// A census counts a cluster's stores, and the replicas that are not of stripes.
type census struct{ stores, critical, plain int }

// machinesPerCritical makes a cluster roomy: bulk shards then lose a tenth of the machines at most.
const machinesPerCritical = 10

// isRoomy reports whether critical replicas are few enough to be given whole machines.
func (c census) isRoomy() bool { return c.critical*machinesPerCritical <= c.stores }

// isSpacious reports whether all replicas but the stripes' are.
func (c census) isSpacious() bool { return c.isRoomy() && 2*c.plain < c.stores }

// forStripes returns how many stores are left to stripes that may use any.
func (c census) forStripes(replicas int) int {
	switch {
	case c.isSpacious():
		return c.stores - c.plain
	case c.stores-c.critical >= fewestSets*replicas:
		return c.stores - c.critical
	}
	return c.stores
}

func (b *builder) takeCensus(entries []shardEntry) {
	for _, m := range b.cluster.Machines {
		if m.runs == "" || m.runs == runsReplicas {
			b.census.stores++
		}
	}
	for _, e := range entries {
		e = e.withDefaults(b.cluster.EtcdPrefix)
		replicas := b.replicaCount(e, cmp.Or(len(e.Machines), b.census.stores))
		if b.census.plain += replicas; e.Class == Critical {
			b.census.critical += replicas
		}
	}
}

// isNew reports whether the cluster has never run. One with an ID may have keys and clients.
func (b *builder) isNew() bool { return b.ID == "" }

func (b *builder) hasMachinesToSpare(machines int) bool {
	return machines >= fiveReplicasFromMachines && !slices.ContainsFunc(b.Shards, func(e shardEntry) bool { return 5*e.Stripes > machines })
}

func (b *builder) nodes() int {
	return cmp.Or(b.Nodes, min(b.census.stores*assumedNodesPerStore, mostAssumedNodes))
}

func (b *builder) defaultStripes(e shardEntry, shard *Shard) (stripes int) {
	if b.Placement[replicaID(shard.Name, 1)] != "" {
		for b.Placement[replicaID(stripeName(shard, b.Editions[shard.Name], stripes), 1)] != "" {
			stripes++
		}
		return stripes
	}
	machines := len(shard.candidates)
	if !b.isNew() || shard.Split != "" || machines < stripesFromMachines {
		return 1
	}
	if len(e.Machines) == 0 {
		machines = b.census.forStripes(len(shard.Replicas))
	}
	sets := max(machines/len(shard.Replicas), 1)
	used := sets
	if b.census.isSpacious() && len(e.Machines) == 0 {
		used -= spareSets(sets)
	}
	switch {
	case shard.Name == "pods" && (b.Nodes > 0 || b.census.isSpacious()):
		return min(used, podDemand.stripes(b.nodes(), shard.candidates))
	case shard.Name != "events":
		return 1
	case b.Nodes > 0:
		stripes = min(machines, eventDemand.stripes(b.Nodes, shard.candidates))
		if b.census.isSpacious() && slices.ContainsFunc(shard.candidates, func(m *Machine) bool { return m.plannedMemory() < smallMemory }) {
			stripes = max(stripes, min(used-podDemand.stripes(b.Nodes, shard.candidates), divideUp(b.Nodes, nodesPerSmallStripe)))
		}
	case b.census.isSpacious():
		stripes = min(used, mostStripesBySets)
	default:
		stripes = machines
	}
	if stripes > sets && (stripes < machines || len(countZones(shard.candidates)) > 1) {
		stripes -= stripes % sets // or some sets would carry more than others
	}
	return stripes
}

// defaultRouters is for a lane that has no routers beside apiservers.
func (b *builder) defaultRouters(e laneEntry, machines []*Machine) (routers int) {
	for b.Placement[e.Name+"-"+letters(routers)] != "" {
		routers++
	}
	wanted := 0
	for _, name := range e.Shards {
		switch shard := b.cluster.shards[name]; {
		case shard.Class == Critical:
			wanted += divideUp(b.nodes(), nodesPerCriticalRouter)
		case shard.Class == Bulk && b.Nodes > 0:
			wanted += divideUp(b.Nodes, nodesPerBulkRouter)
		default:
			wanted += divideUp(min(len(shard.Stripes), len(shard.candidates)), stripesPerRouter)
		}
	}
	halves := len(machines) // only every other store gets one, so that a flood's can keep off the leases'
	for _, m := range machines {
		if m.runs == runsRouters {
			halves++
		}
	}
	if b.isNew() {
		routers = max(routers, min(wanted, halves/2, mostDefaultRouters))
	}
	return max(routers, fewestDefaultRouters)
}

func divideUp(n, by int) int { return (n + by - 1) / by }
