package topology

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"

	"go.yaml.in/yaml/v3"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A shard's `stripes` and its number in `editions` say which stripes are wanted: see shardapi.Edition.
// While they change, `outgoing` has the other edition, so that machines run both.

// An outgoing edition is one that is not wanted. It serves until the switch, unless it is that of a change which was called off.
type outgoing struct {
	Edition   uint64 `yaml:"edition"`
	Stripes   int    `yaml:"stripes"`
	CalledOff bool   `yaml:"called_off,omitempty"`
}

// editionOf gives a shard that was founded with one stripe none. After a change it keeps its ordering group.
func editionOf(number uint64, stripes int) shardapi.Edition {
	if number == 0 && stripes <= 1 {
		return shardapi.Edition{}
	}
	return shardapi.Edition{Number: number, Stripes: max(stripes, 1)}
}

// IsSpare reports whether the group is one of its shard's Spares.
func (s *Shard) IsSpare() bool { return s.Whole != nil && s.Edition != s.Whole.Edition }

// WantedStripes returns the groups that have the shard's keys once no change is under way.
func (s *Shard) WantedStripes() []*Shard {
	if s.Spares != nil && !s.CalledOff {
		return s.Spares
	}
	return s.KeyGroups()
}

// Restriping returns the shards that have Spares.
func (c *Cluster) Restriping() (shards []*Shard) {
	for _, name := range slices.Sorted(maps.Keys(c.file.Outgoing)) {
		shards = append(shards, c.shards[name])
	}
	return shards
}

// addEditions gives a shard the stripes that are wanted, and any outgoing ones. Those that serve come first.
func (b *builder) addEditions(at path, whole *Shard, stripes int, machines []*Machine) (err error) {
	serving, spare := editionOf(b.Editions[whole.Name], stripes), shardapi.Edition{}
	b.groups[len(b.groups)-1].orders = stripes
	if out, ok := b.Outgoing[whole.Name]; ok {
		if spare, whole.CalledOff = editionOf(out.Edition, out.Stripes), out.CalledOff; !out.CalledOff {
			serving, spare = spare, serving
		}
		if spare.Number <= serving.Number || out.Stripes < 1 || out.Stripes > maxStripes {
			return b.errorf(path{"outgoing", whole.Name}, "`outgoing` does not fit `editions`: copy both from cluster.yaml in a machine's directory")
		}
	}
	whole.Edition = serving
	if whole.Stripes, err = b.addStripes(at, whole, serving, machines); err == nil {
		whole.Spares, err = b.addStripes(at, whole, spare, machines)
	}
	return err
}

func (b *builder) checkEditions() error {
	for _, name := range slices.Concat(slices.Sorted(maps.Keys(b.Editions)), slices.Sorted(maps.Keys(b.Outgoing))) {
		if s := b.cluster.shards[name]; s == nil || s.Whole != nil {
			return b.errorf(path{"editions", name}, "`editions` or `outgoing` names %q, which is no shard", name)
		}
	}
	return nil
}

var stripeReplicaPattern = regexp.MustCompile(`^((.+?)(-e\d+)?-s\d+)-\d$`)

// isOfNoStripe reports whether a name in the placement is that of a replica which another `stripes` has left over.
func (b *builder) isOfNoStripe(name string) bool {
	if b.cluster.replicas[name] != nil {
		return false
	}
	parts := stripeReplicaPattern.FindStringSubmatch(name)
	return parts != nil && b.cluster.shards[parts[1]] == nil && b.cluster.shards[parts[2]] != nil
}

// withEditions returns To with the editions that take From's stripes to the numbers that it wants.
func (c Change) withEditions() (*Cluster, error) {
	f, outgoings := c.To.file, map[string]outgoing{}
	f.Editions, f.Outgoing, f.Moving, f.Placement = map[string]uint64{}, nil, moving{}, maps.Clone(f.Placement)
	var kept []*Shard // stay where they run, whatever the new file says
	for _, shard := range c.To.Served() {
		old := c.From.shards[shard.Name]
		if old == nil {
			continue
		}
		stripes := len(shard.WantedStripes())
		speltOut := slices.ContainsFunc(f.Shards, func(e shardEntry) bool { return e.Name == shard.Name && e.Stripes > 0 })
		if has := len(old.WantedStripes()); stripes != has && !speltOut {
			return nil, fmt.Errorf("%s has %d stripes, and the file's `placement` has %d: give the shard `stripes`, or start from the current file", shard.Name, has, stripes)
		}
		edition, out, err := c.From.editionsFor(old, stripes)
		if err != nil {
			return nil, err
		}
		if edition > 0 {
			f.Editions[shard.Name] = edition
		}
		if out.Stripes > 0 {
			outgoings[shard.Name] = out
		}
		for _, stripe := range slices.Concat(old.Stripes, old.Spares) {
			if known := c.To.shards[stripe.Name]; known == nil || known.Edition != stripe.Edition {
				kept = append(kept, stripe)
			}
		}
	}
	if kept == nil && maps.Equal(f.Editions, c.To.file.Editions) && maps.Equal(outgoings, c.To.file.Outgoing) {
		return c.To, nil
	}
	return c.placeEditions(f, outgoings, kept)
}

// editionsFor returns the edition in which a running shard has so many stripes, and the outgoing one or zero.
func (c *Cluster) editionsFor(shard *Shard, stripes int) (uint64, outgoing, error) {
	aim, out := outgoing{Edition: c.file.Editions[shard.Name], Stripes: len(shard.WantedStripes())}, c.file.Outgoing[shard.Name]
	switch {
	case stripes == aim.Stripes:
		return aim.Edition, out, nil
	case stripes == out.Stripes && !out.CalledOff:
		aim.CalledOff = true
		return out.Edition, aim, nil
	case out.Stripes > 0:
		return 0, out, fmt.Errorf("the stripes of %s are changing already: let that end, or call it off with `stripes: %d`, before you ask for %d", shard.Name, len(shard.KeyGroups()), stripes)
	}
	return max(uint64(c.Generation), aim.Edition) + 1, aim, nil
}

// placeEditions places new stripes as if the outgoing ones had gone.
func (c Change) placeEditions(f file, outgoings map[string]outgoing, kept []*Shard) (*Cluster, error) {
	places := map[string]string{}
	for _, stripe := range kept {
		for i, place := range stripe.Wanted {
			if c.To.machines[place.Machine] != nil {
				places[replicaID(stripe.Name, i+1)] = pinOf(place)
			}
		}
	}
	for id, r := range c.To.replicas {
		if stripe := c.From.shards[r.Shard.Name]; stripe != nil && stripe.Whole != nil && outgoings[stripe.Whole.Name].Stripes > 0 && c.From.WantedOn(id) == "" {
			places[id] = r.Machine.Name // a running stripe gains it, and the new stripes may take its port
		}
	}
	maps.Copy(f.Placement, places)
	all := maps.Clone(f.Placement) // the first build drops the places of outgoing stripes
	wanted, err := build(&source{file: f, reserved: c.From.Addresses(), dead: c.Dead}, "", nil)
	if err != nil {
		return nil, err
	}
	f = wanted.file
	maps.Copy(all, f.Placement)
	f.Placement, f.Outgoing = all, outgoings
	both, err := build(&source{file: f, reserved: c.From.Addresses(), dead: c.Dead}, "", nil)
	if err != nil {
		return nil, err
	}
	pins := maps.Clone(c.To.pins)
	for _, stripe := range kept {
		for _, r := range both.shards[stripe.Name].Replicas {
			pins[r.ID] = pin{machine: r.Machine}
		}
	}
	both.pins = pins
	return both, nil
}

// WithOneEdition returns c with no change of a shard's stripes under way. It keeps the Spares if those have taken over, and otherwise drops them.
func (c *Cluster) WithOneEdition(name string, switched bool) (*Cluster, error) {
	f, shard := c.file, c.shards[name]
	stay, gone := shard.KeyGroups(), shard.Spares
	if switched {
		stay, gone = shard.Spares, shard.Stripes
	}
	f.Editions, f.Outgoing, f.Members, f.Shards = map[string]uint64{}, maps.Clone(f.Outgoing), maps.Clone(f.Members), slices.Clone(f.Shards)
	maps.Copy(f.Editions, c.file.Editions)
	if f.Editions[name] = stay[0].Edition.Number; f.Editions[name] == 0 {
		delete(f.Editions, name)
	}
	delete(f.Outgoing, name)
	if i := slices.IndexFunc(f.Shards, shardNamed(name)); i >= 0 && f.Shards[i].Stripes != 0 {
		f.Shards[i].Stripes = len(stay)
	}
	f.Moving = moving{}
	for _, stripe := range gone {
		for i := range stripe.Wanted {
			delete(f.Members, replicaID(stripe.Name, i+1))
		}
	}
	target, err := build(&source{file: f}, "", nil)
	if err != nil {
		return nil, err
	}
	return (Change{From: c, To: target}).KeepingMembers()
}

// SetEditions records the stripes that a change has given the shards.
func SetEditions(running *Cluster) Edit {
	return func(top *yaml.Node, c *Cluster) (err error) {
		places, f := maps.Clone(c.file.Placement), running.file
		if maps.Equal(c.file.Editions, f.Editions) && maps.Equal(c.file.Outgoing, f.Outgoing) {
			return nil
		}
		for _, stripe := range running.Shards {
			for i, place := range stripe.Wanted {
				if stripe.Whole != nil && c.machines[place.Machine] != nil {
					places[replicaID(stripe.Name, i+1)] = pinOf(place)
				}
			}
		}
		if unset(top, "editions"); len(f.Editions) > 0 {
			err = set(top, "editions", f.Editions, "Names the stripes of each shard whose `stripes` has changed. Commands keep this up to date.")
		}
		if unset(top, "outgoing"); len(f.Outgoing) > 0 {
			err = cmp.Or(err, set(top, "outgoing", f.Outgoing, "The stripes that go when the change has ended."))
		}
		return cmp.Or(err, set(top, "placement", places, ""))
	}
}

// NamesAStripe reports whether a group's name is that of a stripe of one of c's shards, in any edition.
func (c *Cluster) NamesAStripe(group string) bool {
	parts := stripeReplicaPattern.FindStringSubmatch(replicaID(group, 1))
	return parts != nil && c.Shard(parts[2]) != nil
}
