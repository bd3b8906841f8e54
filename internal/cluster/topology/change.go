package topology

import (
	"cmp"
	"fmt"
	"slices"
)

// A Change takes a cluster From the file that it has run by To another.
type Change struct {
	From, To *Cluster
	Dead     []string // machines that get a new stripe only if it has no other place
}

// Check reports why the change cannot be made: stored keys would be stranded, or a shard's members would change.
func (c Change) Check() error {
	if c.To.ID != c.From.ID {
		return fmt.Errorf("the data belongs to the cluster with id %s, and the file's id is %q", c.From.ID, c.To.ID)
	}
	if c.To.EtcdPrefix != c.From.EtcdPrefix {
		return fmt.Errorf("`etcd_prefix` was %s, and changing it to %s would strand stored keys", c.From.EtcdPrefix, c.To.EtcdPrefix)
	}
	for _, old := range c.From.Shards {
		shard := c.To.Shard(old.Name)
		if shard == nil {
			return fmt.Errorf("the shard %s is gone, which would strand its keys", old.Name)
		}
		prefixes := old.Prefixes
		if to := c.From.copying(); to != nil && to.From == old && c.To.splitOff(to.Name) {
			prefixes = old.prefixesBut(to)
		}
		if err := shard.checkKeys(old, prefixes); err != nil {
			return err
		}
		// Only `keyspace apply` can change the members, and it raises the generation.
		if n, was := len(shard.Wanted), len(old.Wanted); n != was && c.To.Generation <= c.From.Generation {
			return fmt.Errorf("the shard %s has %d replicas and the file gives it %d: set `replicas: %[2]d` (only `keyspace apply` can add or remove replicas)", old.Served().Name, was, n)
		}
	}
	for _, shard := range c.To.Shards {
		if err := c.checkSplitStep(shard, c.From.Shard(shard.Name)); err != nil {
			return err
		}
	}
	return nil
}

// CheckAsCommand is Check for a change that a command makes, and so raises the generation.
func (c Change) CheckAsCommand() error {
	return Change{From: c.From, To: c.To.WithGeneration(c.From.Generation + 1)}.Check()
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

// CheckMoves reports a replica that would move to a machine which the new file does not name for it.
func (c Change) CheckMoves() error {
	for _, shard := range c.To.Shards {
		for _, r := range shard.Replicas {
			old := c.From.Replica(r.ID)
			if old != nil && old.Machine.Name != r.Machine.Name && c.To.pins[r.ID].machine == nil {
				return fmt.Errorf("%s would move from %s to %s: copy `placement` from cluster.yaml in a machine's directory to keep every replica where it is",
					r.ID, old.Machine.Name, r.Machine.Name)
			}
		}
	}
	return nil
}

// Readdressed returns the members that get another address.
func (c Change) Readdressed() (moved []*Replica) {
	for _, shard := range c.To.Shards {
		for _, r := range shard.Replicas {
			if old := c.From.Same(r); old != nil && old.Address != r.Address {
				moved = append(moved, r)
			}
		}
	}
	return moved
}

// CheckPorts reports a process that gets a port which a router has, and keeps until it is restarted.
// A router that is new on its machine may have such a port, since it can wait until the others have restarted.
func (c Change) CheckPorts() error {
	holders := map[string]string{}
	for _, r := range c.From.Routers {
		if now := c.To.Router(r.ID); now != nil && now.Machine.Name == r.Machine.Name {
			for _, address := range r.addresses() {
				holders[address] = r.ID
			}
		}
	}
	for _, p := range c.To.Processes() {
		addresses, old := []string{p.AdminAddress}, c.From.MachineOf(p.ID)
		if p.Kind == ReplicaKind {
			addresses = append(addresses, c.To.Replica(p.ID).Address)
		} else {
			addresses = c.To.Router(p.ID).addresses()
		}
		for _, address := range addresses {
			holder := holders[address]
			waits := p.Kind == RouterKind && (old == nil || old.Name != p.Machine.Name)
			if holder != "" && holder != p.ID && (!waits || c.To.Router(holder).AdminAddress != c.From.Router(holder).AdminAddress) {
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

// checkSplitStep allows a split to begin or to end, in a file that `keyspace split` has committed. old is nil for a new shard.
func (c Change) checkSplitStep(shard, old *Shard) error {
	pushed := c.To.Generation > c.From.Generation
	switch {
	case old == nil && shard.IsSpare() && pushed:
	case old == nil && shard.Whole != nil:
		return errStripes(c.From.Shard(shard.Whole.Name))
	case old == nil && (shard.Split != Copying || !pushed):
		return fmt.Errorf("the new shard %s would strand the keys under %s, which the shard %s holds (`keyspace split` can move them)",
			shard.Name, shard.Prefixes[0], c.From.Owner([]byte(shard.Prefixes[0])).Name)
	case old != nil && old.Split != shard.Split && (old.Split != Copying || shard.Split != SplitOff || !pushed):
		return fmt.Errorf("the shard %s must keep `split: %s`", shard.Name, cmp.Or(old.Split, `""`))
	case old != nil && old.From != nil && old.From.Name != shard.From.Name:
		return fmt.Errorf("the shard %s must keep `from: %s`", shard.Name, old.From.Name)
	}
	return nil
}

// AdvancesSplit reports whether the change begins or ends a split.
func (c Change) AdvancesSplit() bool {
	return slices.ContainsFunc(c.To.Shards, func(s *Shard) bool {
		old := c.From.shards[s.Name]
		return s.Split != "" && (old == nil || old.Split != s.Split)
	})
}
