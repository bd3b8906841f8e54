package topology

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// Nothing can close the connections of a machine that vanishes, so an apiserver keeps calling a router there until its
// own timeouts end that. A router on the apiserver's own machine can vanish only together with it.

// routersPerApiserver lets an apiserver outlive any one router of a lane.
const routersPerApiserver = 2

// Apiservers returns the machines that are marked as running kube-apiserver, and are not drained.
func (c *Cluster) Apiservers() []*Machine {
	return slices.DeleteFunc(slices.Clone(c.Machines), func(m *Machine) bool { return !m.apiserver || m.runs == runsNothing })
}

// A routerSet is some routers of a lane, whose IDs are its name and a letter.
type routerSet struct {
	name       string
	count      int
	candidates []*Machine
}

// routerSets gives each apiserver's machine routers of its own, unless the lane says how many it has or where.
// They are named after the machine, so that one which comes or goes changes no other's.
func (b *builder) routerSets(e laneEntry, candidates []*Machine) (sets []routerSet) {
	apiservers := b.cluster.Apiservers()
	if e.Routers > 0 || e.Port > 0 || len(e.Machines) > 0 {
		apiservers = nil
	}
	// Routers that were placed before the first apiserver was marked may still have clients.
	if len(apiservers) == 0 || b.Placement[e.Name+"-"+letters(0)] != "" {
		sets = append(sets, routerSet{e.Name, cmp.Or(e.Routers, b.defaultRouters(e, candidates)), candidates})
	}
	for _, m := range apiservers {
		sets = append(sets, routerSet{e.Name + "-" + m.Name, routersPerApiserver, []*Machine{m}})
	}
	return sets
}

// dropOwnRouters takes the routers that a machine has for its apiserver out of a placement.
func (c *Cluster) dropOwnRouters(placement map[string]string, m *Machine) {
	for _, r := range c.Routers {
		if r.ForApiserver && r.Machine == m {
			maps.DeleteFunc(placement, func(name, _ string) bool { return name == r.ID || strings.HasPrefix(name, r.ID+"/") })
		}
	}
}

// LayoutAdvice tells the operator of a cluster on several machines to put routers beside the apiservers, unless some
// machine has enough of them for leases. It returns "" if there is nothing to say.
func (c *Cluster) LayoutAdvice() string {
	type place struct {
		*Machine
		*Shard
	}
	ports, leases := map[place]int{}, c.Owner([]byte(c.EtcdPrefix+"leases/"))
	if len(c.Endpoints(leases)) == 0 {
		leases = nil // the unified port
	}
	for _, r := range c.Routers {
		for _, p := range r.Ports {
			ports[place{r.Machine, p.Shard}]++
		}
	}
	if len(c.Machines) == 1 || slices.ContainsFunc(c.Machines, func(m *Machine) bool { return m.Loopback() || ports[place{m, leases}] >= routersPerApiserver }) {
		return ""
	}
	return "No apiserver has lease routers of its own, so renewals stall for 10 s or more when a machine with one loses power. " +
		"List each apiserver's machine with `apiserver: true`, and leave `routers`, `machines` and `port` out of the lanes."
}
