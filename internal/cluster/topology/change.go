package topology

import (
	"fmt"
	"slices"
)

// CheckChange reports why a cluster that has run as before cannot run as c:
// stored keys would be stranded, a shard's members would change, or a replica
// would move without the file saying so.
func (c *Cluster) CheckChange(before *Cluster) error {
	if c.ID != before.ID {
		return fmt.Errorf("the data belongs to the cluster with id %s, and the file's id is %q", before.ID, c.ID)
	}
	if c.EtcdPrefix != before.EtcdPrefix {
		return fmt.Errorf("`etcd_prefix` was %s, and changing it to %s would strand stored keys", before.EtcdPrefix, c.EtcdPrefix)
	}
	for _, old := range before.Shards {
		shard := c.Shard(old.Name)
		if shard == nil {
			return fmt.Errorf("the shard %s is gone, which would strand its keys", old.Name)
		}
		prefixes := old.Prefixes
		if to := before.copying(); to != nil && to.From == old && c.splitOff(to.Name) {
			prefixes = old.prefixesBut(to)
		}
		if err := shard.checkKeys(old, prefixes); err != nil {
			return err
		}
		// Only `keyspace apply` can change the members, and it raises the generation.
		if n, was := len(shard.Wanted), len(old.Wanted); n != was && c.Generation <= before.Generation {
			return fmt.Errorf("the shard %s has %d replicas and the file gives it %d: set `replicas: %[2]d` (only `keyspace apply` can add or remove replicas)", old.Served().Name, was, n)
		}
	}
	for _, shard := range c.Shards {
		if err := c.checkSplitStep(before, shard, before.Shard(shard.Name)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Shard) checkKeys(old *Shard, prefixes []string) error {
	sorted := func(prefixes []string) []string { return slices.Sorted(slices.Values(prefixes)) }
	switch {
	case !slices.Equal(sorted(s.Prefixes), sorted(prefixes)):
		return fmt.Errorf("the prefixes of %s were %v, and changing them to %v would strand stored keys", s.Served().Name, old.Prefixes, s.Prefixes)
	case s.Edition != old.Edition:
		return errStripes(old.Served())
	}
	return nil
}

func errStripes(old *Shard) error {
	return fmt.Errorf("%s must keep `stripes: %d`, or its keys would be stranded: only `keyspace apply`, or a restore into a new cluster, can change that", old.Name, len(old.KeyGroups()))
}

// CheckMoves reports a replica that c puts on another machine than before did,
// unless c's file names that machine for it.
func (c *Cluster) CheckMoves(before *Cluster) error {
	for _, shard := range c.Shards {
		for _, r := range shard.Replicas {
			old := before.Replica(r.ID)
			if old != nil && old.Machine.Name != r.Machine.Name && c.pins[r.ID].machine == nil {
				return fmt.Errorf("%s would move from %s to %s: copy `placement` from cluster.yaml in a machine's directory to keep every replica where it is",
					r.ID, old.Machine.Name, r.Machine.Name)
			}
		}
	}
	return nil
}

// Readdressed returns the replicas whose member c has at another address than before did.
func (c *Cluster) Readdressed(before *Cluster) (moved []*Replica) {
	for _, shard := range c.Shards {
		for _, r := range shard.Replicas {
			if old := before.Same(r); old != nil && old.Address != r.Address {
				moved = append(moved, r)
			}
		}
	}
	return moved
}

// CheckPorts reports a process that c gives a port which a router has in before, and keeps until it is restarted.
// A router that is new on its machine may have such a port, since it can wait until the others have restarted.
func (c *Cluster) CheckPorts(before *Cluster) error {
	holders := map[string]string{}
	for _, r := range before.Routers {
		if now := c.Router(r.ID); now != nil && now.Machine.Name == r.Machine.Name {
			for _, address := range r.addresses() {
				holders[address] = r.ID
			}
		}
	}
	for _, p := range c.Processes() {
		addresses, old := []string{p.AdminAddress}, before.MachineOf(p.ID)
		if p.Kind == ReplicaKind {
			addresses = append(addresses, c.Replica(p.ID).Address)
		} else {
			addresses = c.Router(p.ID).addresses()
		}
		for _, address := range addresses {
			holder := holders[address]
			waits := p.Kind == RouterKind && (old == nil || old.Name != p.Machine.Name)
			if holder != "" && holder != p.ID && (!waits || c.Router(holder).AdminAddress != before.Router(holder).AdminAddress) {
				return fmt.Errorf("%s is to listen at %s, which %s still has: give it another port in `placement`", p.ID, address, holder)
			}
		}
	}
	return nil
}

func (r *Router) addresses() []string {
	addresses := []string{r.AdminAddress}
	for _, port := range r.Ports {
		addresses = append(addresses, port.Address)
	}
	return addresses
}

// MachineAt returns the machine whose supervisor has an address, or nil.
func (c *Cluster) MachineAt(adminAddress string) *Machine {
	if i := slices.IndexFunc(c.Machines, func(m *Machine) bool { return m.AdminAddress == adminAddress }); i >= 0 {
		return c.Machines[i]
	}
	return nil
}
