package topology

// machinesPerShared limits how much more the other machines lead, to half as much again.
const machinesPerShared = 3

// BetterLeaders returns the replicas that r should pass leadership to, best first.
//
// That is the shard's first replica, which placement spreads evenly. But a bulk leader takes
// about twice a follower's CPU, much of it in the kernel, where its priority does not count.
// So where there is room, it does not stay beside a critical replica; inTheWay says that r is there.
func (c *Cluster) BetterLeaders(r *Replica) (better []*Replica, inTheWay bool) {
	var avoid map[*Machine]bool
	if r.Shard.Class == Bulk {
		avoid = c.machinesToSpare()
	}
	for _, other := range r.Shard.Replicas {
		if !avoid[other.Machine] && !other.Leaving {
			better = append(better, other)
		}
	}
	switch {
	case better == nil:
		better = r.Shard.Replicas
	case avoid[r.Machine]:
		return better, true
	}
	if better[0].Machine == r.Machine {
		return nil, false
	}
	return better[:1], false
}

// machinesToSpare returns those with both critical and bulk replicas, if the others can lead in their place.
func (c *Cluster) machinesToSpare() map[*Machine]bool {
	holding := map[Class]map[*Machine]bool{Critical: {}, Normal: {}, Bulk: {}}
	for _, r := range c.replicas {
		holding[r.Shard.Class][r.Machine] = true
	}
	shared := map[*Machine]bool{}
	for m := range holding[Critical] {
		if holding[Bulk][m] {
			shared[m] = true
		}
	}
	if len(shared)*machinesPerShared > len(holding[Bulk]) {
		return nil
	}
	return shared
}
