package topology

import "slices"

// leastEndpoints lets an apiserver outlive any one router.
const leastEndpoints = 2

// EndpointsNear returns the addresses of a shard's ports, or of the unified ones for nil, that an apiserver on machine
// should use: all of them if machine is nil. etcd's client spreads its calls evenly and has no standbys, so
// another machine's router is named only where machine has too few, and then crosses is set.
func (c *Cluster) EndpointsNear(s *Shard, machine *Machine) (endpoints []string, crosses bool) {
	if machine == nil {
		return c.Endpoints(s), false
	}
	isWanted := func(p Port) bool { return p.Shard == s }
	for _, r := range c.Routers {
		if at := slices.IndexFunc(r.Ports, isWanted); at >= 0 && r.ForApiserver && r.Machine == machine {
			endpoints = append(endpoints, r.Ports[at].Address)
		}
	}
	if len(endpoints) >= leastEndpoints { // any others there are from before it was marked, and may be retired
		return endpoints, false
	}
	// Each machine turns to those after it, so that no one router is everybody's second.
	i := slices.Index(c.Machines, machine)
	for _, m := range slices.Concat(c.Machines[i:], c.Machines[:i]) {
		for _, r := range c.Routers {
			at := slices.IndexFunc(r.Ports, isWanted)
			if at >= 0 && len(r.Names) > 0 {
				return c.Endpoints(s), true // names follow their routers, wherever those are
			}
			if at >= 0 && r.Machine == m && (m == machine || len(endpoints) < leastEndpoints) {
				endpoints, crosses = append(endpoints, r.Ports[at].Address), m != machine
			}
		}
	}
	return endpoints, crosses
}
