package topology

import (
	"cmp"
	"maps"
	"slices"

	"example.com/keyspace.git/internal/cluster/roster"
)

// These make the files through which a running cluster goes in a Change.

// Target returns the file in which the change ends. A replica that moves runs beside its old self, so it
// gets other ports if that has them, as it may where machines share a host. One whose move is called off gets its own back.
// So do new stripes run beside the old ones.
func (c Change) Target() (_ *Cluster, err error) {
	if c.To, err = c.withEditions(); err != nil {
		return nil, err
	}
	s := &source{file: c.To.file, reserved: c.From.Addresses()}
	s.Placement, s.Moving = maps.Clone(s.Placement), moving{}
	held := map[string]bool{}
	for _, shard := range c.From.Shards {
		for _, r := range shard.Replicas {
			held[r.Address], held[r.AdminAddress] = true, true
		}
	}
	for _, r := range c.To.replicas {
		switch old := c.From.ReplicaOn(r.ID, r.Machine.Name); {
		case r.Leaving:
		case old != nil && old.Leaving:
			s.Placement[r.ID] = pinOf(old.Place())
		case old == nil && (held[r.Address] || held[r.AdminAddress]):
			s.Placement[r.ID] = r.Machine.Name
		}
	}
	target, err := build(s, "", nil)
	if err == nil {
		target.pins = c.To.pins
	}
	return target, err
}

// FirstStep returns To in every way, except that the groups keep their members.
// It has the machines of both files, so that one which is leaving can still be told what to stop.
func (c Change) FirstStep() (*Cluster, error) {
	f := c.To.file
	f.Machines, f.Placement = slices.Clone(f.Machines), maps.Clone(f.Placement)
	for _, m := range c.From.file.Machines {
		if c.To.machines[m.Name] == nil && !c.renames(m.Name) {
			m.Apiserver = false // To has no routers there
			f.Machines = append(f.Machines, m)
			f.Placement[hostListener(m.Name)] = c.From.file.Placement[hostListener(m.Name)]
		}
	}
	return c.To.withMembers(f, c.keptMembers)
}

// renames reports whether a new machine has the address of one that goes.
func (c Change) renames(name string) bool {
	successor := c.To.MachineAt(c.From.machines[name].AdminAddress)
	return successor != nil && c.From.machines[successor.Name] == nil
}

// KeepingMembers returns To with the members of From, on machines that may have been renamed.
func (c Change) KeepingMembers() (*Cluster, error) {
	return c.To.withMembers(c.To.file, c.keptMembers)
}

func (c Change) keptMembers(shard *Shard) []roster.Member {
	members := cmp.Or(c.From.Shard(shard.Name), shard).Listed()
	for i, m := range members {
		seat := roster.Seat(m.ID)
		if seat <= len(shard.Wanted) && c.To.Machine(m.Machine) == nil && c.To.MachineAt(c.From.Machine(m.Machine).AdminAddress) == c.To.Machine(shard.Wanted[seat-1].Machine) {
			members[i].Machine = shard.Wanted[seat-1].Machine
		}
	}
	return members
}
