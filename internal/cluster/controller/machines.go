package controller

import (
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
)

// admitRenumbered lets a machine's replicas run at its new address, once none of their peers would talk to the old one.
func (r *round) admitRenumbered() {
	waiting := slices.DeleteFunc(slices.Clone(r.State.Renumbered), func(name string) (known bool) {
		known = true
		for _, group := range r.File.Shards {
			if !slices.ContainsFunc(group.Replicas, func(own *topology.Replica) bool { return own.Machine.Name == name }) {
				continue
			}
			for _, peer := range group.Replicas {
				known = !r.Contacts[peer.Machine.Name].Down && r.hasFile(peer.Machine.Name) && known
			}
		}
		return known
	})
	if len(waiting) < len(r.State.Renumbered) {
		r.edit().Renumbered = waiting
	}
}

// tidy reports whether every machine has deleted what it can of the members that left it.
func (r *round) tidy() (done bool) {
	done = true
	for _, m := range r.File.Machines {
		if r.Machines[m.Name].Tidying {
			r.AskMachines, done = append(r.AskMachines, m.Name), false
			r.wait("%s is deleting the files of replicas that have left", m.Name)
		}
	}
	return done
}

// dropDeparting takes machines out of the file, and shuts their certificates out.
func (r *round) dropDeparting() {
	if departing := r.State.Departing; len(departing) > 0 && r.changeFile(r.File.Without(departing)) {
		r.Next.Departing, r.Next.Removed = nil, r.withShutOut(departing)
	}
}
