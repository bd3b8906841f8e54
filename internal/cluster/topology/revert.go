package topology

import (
	"fmt"
	"maps"
	"slices"
)

// WithEarlierEdition returns c with a shard's stripes as an earlier file had them in an edition. With no file, the shard has no stripes again.
func (c *Cluster) WithEarlierEdition(name string, earlier *Cluster, edition uint64) (*Cluster, error) {
	f, shard := c.file, c.shards[name]
	var stripes []*Shard
	if earlier != nil {
		stripes = slices.DeleteFunc(slices.Clone(earlier.Shards), func(s *Shard) bool {
			return s.Whole == nil || s.Whole.Name != name || s.Edition.Number != edition
		})
	}
	if shard == nil || shard.Whole != nil || edition == shard.Edition.Number || len(stripes) == 0 && (earlier != nil || edition > 0) {
		return nil, fmt.Errorf("%q has no earlier edition %d of its stripes", name, edition)
	}
	f.Editions, f.Outgoing, f.Placement, f.Shards = map[string]uint64{}, maps.Clone(f.Outgoing), maps.Clone(f.Placement), slices.Clone(f.Shards)
	maps.Copy(f.Editions, c.file.Editions)
	if f.Editions[name] = edition; edition == 0 {
		delete(f.Editions, name)
	}
	delete(f.Outgoing, name)
	if !slices.ContainsFunc(f.Shards, shardNamed(name)) {
		f.Shards = append(f.Shards, shardEntry{Name: name})
	}
	f.Shards[slices.IndexFunc(f.Shards, shardNamed(name))].Stripes = max(len(stripes), 1)
	f.Members, f.Moving = map[string]uint64{}, moving{} // KeepingMembers brings back those of the other groups
	taken := c.Addresses()
	for _, stripe := range stripes {
		for _, r := range stripe.Replicas {
			if r.Leaving && earlier.replicas[r.ID] != r || c.machines[r.Machine.Name] == nil {
				continue
			}
			f.Members[r.ID], f.Placement[r.ID] = r.RaftID, pinOf(r.Place())
			if slices.Contains(taken, r.Address) || slices.Contains(taken, r.AdminAddress) {
				f.Placement[r.ID] = r.Machine.Name
			}
		}
	}
	target, err := build(&source{file: f, reserved: taken}, "", nil)
	if err != nil {
		return nil, err
	}
	return (Change{From: c, To: target}).KeepingMembers()
}

// Reverted names the shards that the change gives other stripes than their spares, as only a recovery does.
func (c Change) Reverted() (shards []string) {
	for _, s := range c.To.Served() {
		if old := c.From.shards[s.Name]; old != nil && s.Edition != old.Edition && (old.Spares == nil || s.Edition != old.Spares[0].Edition) {
			shards = append(shards, s.Name)
		}
	}
	return shards
}
