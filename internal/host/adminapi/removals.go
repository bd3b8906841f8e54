package adminapi

import (
	"context"
	"maps"
	"math"
	"slices"

	"example.com/keyspace.git/internal/cluster/topology"
)

// Removals says whose certificates are shut out, by the machine's name. A count is odd from when a command drops
// the machine, and even from when a member turns out to present that name. Counts only rise, so the highest is the latest.
type Removals map[string]int

// Has reports whether the certificates of a name are shut out.
func (r Removals) Has(name string) bool { return r[name]%2 == 1 }

// Names returns those that r has, in order.
func (r Removals) Names() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r)), func(name string) bool { return !r.Has(name) })
}

// With returns the later of what r and other say of each name.
func (r Removals) With(other Removals) Removals {
	all := Removals{}
	maps.Copy(all, r)
	for name, count := range other {
		all[name] = max(all[name], count)
	}
	return all
}

// Dropping adds the machines of from that to lacks. One that only has a new name there may keep its certificate.
func (r Removals) Dropping(from, to *topology.Cluster) Removals {
	var names []string
	for _, m := range from.Machines {
		if to.Machine(m.Name) == nil && to.MachineAt(m.AdminAddress) == nil {
			names = append(names, m.Name)
		}
	}
	return r.Adding(names)
}

// Adding shuts out the certificates of some names.
func (r Removals) Adding(names []string) Removals {
	dropped := Removals{}
	for _, name := range names {
		dropped[name] = (r[name] + 1) | 1 // past a Keeping that has not been heard of
	}
	return r.With(dropped)
}

// Keeping lets a name in again, since a member's certificate has it.
func (r Removals) Keeping(name string) Removals {
	if !r.Has(name) {
		return r
	}
	return r.With(Removals{name: r[name] + 1})
}

// Removals returns what the supervisors of the machines with replicas know, as far as they answer.
func (c *Client) Removals(ctx context.Context) (known Removals) {
	ctx, cancel := context.WithTimeout(ctx, supervisorTimeout)
	defer cancel()
	for _, a := range c.FilesOn(ctx, Stores(c.Cluster), math.MaxInt) {
		known = known.With(a.Heritage.Removals)
	}
	return known
}
