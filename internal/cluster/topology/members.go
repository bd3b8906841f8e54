package topology

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/internal/cluster/roster"
)

// A file's placement says where replicas are wanted, and each group's log says which members it has.
// The controller copies the second into the file, as `members` and `moving`, so that machines know what to run.

// moving is how the groups' members differ from the placement, in the middle of a change.
type moving struct {
	Awaited []string `yaml:"awaited,omitempty"` // the replicas that have no member at their place yet
	Leaving []leaver `yaml:"leaving,omitempty"` // the members that are not at a replica's place
}

type leaver struct {
	Shard  string `yaml:"shard"`
	Member uint64 `yaml:"member"`
	At     string `yaml:"at"` // "machine:port"
}

// Unsettled reports whether some group's members are not yet where the placement wants them.
func (c *Cluster) Unsettled() bool { return len(c.file.Moving.Awaited)+len(c.file.Moving.Leaving) > 0 }

// Settled reports whether the group's members are where the placement wants them.
func (s *Shard) Settled() bool {
	return len(s.Replicas) == len(s.Wanted) && findReplica(s.Replicas, func(r *Replica) bool { return r.Leaving }) == nil
}

// Place returns where the replica runs.
func (r *Replica) Place() roster.Place {
	return roster.Place{Machine: r.Machine.Name, Address: r.Address}
}

// Member returns the replica with a RaftID, or nil. The shard may be nil.
func (s *Shard) Member(raftID uint64) *Replica {
	if s == nil {
		return nil
	}
	return findReplica(s.Replicas, func(r *Replica) bool { return r.RaftID == raftID })
}

// Same returns the replica that is the same member as one in another file, or nil.
func (c *Cluster) Same(r *Replica) *Replica { return c.Shard(r.Shard.Name).Member(r.RaftID) }

// ReplicaOn returns the replica with an ID on a machine, or nil. While a replica moves, two machines have one.
func (c *Cluster) ReplicaOn(id, machine string) *Replica {
	if c.replicas[id] == nil {
		return nil
	}
	return findReplica(c.replicas[id].Shard.Replicas, func(r *Replica) bool { return r.ID == id && r.Machine.Name == machine })
}

func findReplica(replicas []*Replica, is func(*Replica) bool) *Replica {
	if i := slices.IndexFunc(replicas, is); i >= 0 {
		return replicas[i]
	}
	return nil
}

// Listed returns the shard's replicas as members, without roles.
func (s *Shard) Listed() []roster.Member {
	members := make([]roster.Member, len(s.Replicas))
	for i, r := range s.Replicas {
		members[i] = roster.Member{ID: r.RaftID, Place: r.Place()}
	}
	return members
}

// enrol turns the placed replicas into the members that the file lists.
func (b *builder) enrol() error {
	c := b.cluster
	for _, name := range b.Moving.Awaited {
		delete(c.replicas, name)
	}
	for _, shard := range c.Shards {
		for i, r := range shard.Replicas {
			shard.Wanted = append(shard.Wanted, r.Place())
			if r.RaftID = cmp.Or(b.Members[r.ID], r.RaftID); roster.Seat(r.RaftID) != i+1 {
				return b.errorf(path{"members", r.ID}, "%s cannot be member %d: copy `members` from cluster.yaml in a machine's directory", r.ID, r.RaftID)
			}
		}
		shard.Replicas = slices.DeleteFunc(shard.Replicas, func(r *Replica) bool { return c.replicas[r.ID] == nil })
	}
	taken := map[string]bool{}
	for _, address := range c.Addresses() {
		taken[address] = true
	}
	for i, l := range b.Moving.Leaving {
		if err := b.addLeaver(path{"moving", "leaving", i}, l, taken); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(c.Shards, func(s *Shard) bool { return len(s.Replicas) == 0 }); i >= 0 {
		return b.errorf(path{"moving"}, "`moving` leaves %s with no replica", c.Shards[i].Name)
	}
	return nil
}

func (b *builder) addLeaver(at path, l leaver, taken map[string]bool) error {
	shard := b.cluster.shards[l.Shard]
	p, err := b.readPin(at, l.Shard, l.At)
	switch {
	case err != nil:
		return err
	case shard == nil || p.port == 0 || roster.Seat(l.Member) == 0 || shard.Member(l.Member) != nil:
		return b.errorf(at, "%q has no member %d that could be leaving %s", l.Shard, l.Member, l.At)
	}
	r := &Replica{
		ID: shard.ReplicaID(l.Member), RaftID: l.Member, Leaving: true, Shard: shard,
		Machine: p.machine, Address: p.machine.address(p.port), AdminAddress: p.machine.address(p.port + 1),
	}
	if taken[r.Address] || taken[r.AdminAddress] {
		return b.errorf(at, "another process is to listen at %s or the next port, which %s still has: give it another port in `placement`", r.Address, r.ID)
	}
	shard.Replicas = append(shard.Replicas, r)
	slices.SortStableFunc(shard.Replicas, func(x, y *Replica) int { return cmp.Compare(x.ID, y.ID) })
	b.cluster.replicas[r.ID] = cmp.Or(b.cluster.replicas[r.ID], r)
	return nil
}

// isSurplus reports whether a name in the placement is that of a replica which a lower `replicas` has left over.
func (b *builder) isSurplus(name string) bool {
	cut := max(strings.LastIndexByte(name, '-'), 0)
	seat, _ := strconv.Atoi(strings.TrimPrefix(name[cut:], "-")) // or 0
	shard := b.cluster.shards[name[:cut]]
	return shard != nil && seat > len(shard.Replicas) && seat <= maxReplicas && b.Placement[replicaID(shard.Name, seat^1)] != "" // they go in pairs
}

func pinOf(p roster.Place) string {
	return p.Machine + p.Address[strings.LastIndexByte(p.Address, ':'):]
}

// withMembers builds f, which is c's file or has more machines, with each group's members as given.
func (c *Cluster) withMembers(f file, members func(*Shard) []roster.Member) (*Cluster, error) {
	f.Members, f.Moving = map[string]uint64{}, moving{}
	for _, shard := range c.Shards {
		arrived := map[int]bool{}
		for _, m := range members(shard) {
			seat := roster.Seat(m.ID)
			if seat > len(shard.Wanted) || shard.Wanted[seat-1].Machine != m.Machine || arrived[seat] {
				f.Moving.Leaving = append(f.Moving.Leaving, leaver{shard.Name, m.ID, pinOf(m.Place)})
			} else if arrived[seat] = true; m.ID != uint64(seat) {
				f.Members[shard.ReplicaID(m.ID)] = m.ID
			}
		}
		for i := range shard.Wanted {
			if !arrived[i+1] {
				f.Moving.Awaited = append(f.Moving.Awaited, replicaID(shard.Name, i+1))
			}
		}
	}
	slices.SortFunc(f.Moving.Leaving, func(a, b leaver) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Member, b.Member)) })
	changed, err := build(&source{file: f}, "", nil)
	if err == nil {
		changed.Path = c.Path
	}
	return changed, err
}

// WithGroups returns c with other members for some groups.
func (c *Cluster) WithGroups(changed map[string][]roster.Member) (*Cluster, error) {
	return c.withMembers(c.file, func(s *Shard) []roster.Member {
		if members, ok := changed[s.Name]; ok {
			return members
		}
		return s.Listed()
	})
}

// Without returns c without some machines that have no process left.
func (c *Cluster) Without(names []string) (*Cluster, error) {
	f := c.file
	f.Machines = slices.DeleteFunc(slices.Clone(f.Machines), func(m machineEntry) bool { return slices.Contains(names, m.Name) })
	f.Placement = maps.Clone(f.Placement)
	for _, name := range names {
		delete(f.Placement, hostListener(name))
	}
	return build(&source{file: f}, "", nil)
}

// Arrived returns c with a member at each replica's place, and no other.
func (c *Cluster) Arrived() (*Cluster, error) {
	if !c.Unsettled() {
		return c, nil
	}
	return c.withMembers(c.file, func(s *Shard) (members []roster.Member) {
		for i, place := range s.Wanted {
			members = append(members, roster.Member{ID: cmp.Or(c.file.Members[replicaID(s.Name, i+1)], uint64(i+1)), Place: place})
		}
		return members
	})
}

// SetMembers records the ports and member numbers that a change has given the replicas.
func SetMembers(running *Cluster) Edit {
	return func(top *yaml.Node, c *Cluster) error {
		places := maps.Clone(c.file.Placement)
		for name := range c.replicas {
			places[name] = cmp.Or(running.file.Placement[name], places[name])
		}
		if maps.Equal(c.file.Members, running.file.Members) {
			return set(top, "placement", places, "")
		}
		return cmp.Or(set(top, "placement", places, ""),
			set(top, "members", running.file.Members, "The number by which its shard knows each replica that has moved. Commands keep this up to date."))
	}
}
