package topology

import (
	"fmt"
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
)

const maxStripes = 1024

// StripeOf returns the stripe that holds a key.
func StripeOf(key []byte, stripes int) int { return shardapi.StripeOf(key, stripes) }

// Served returns the shard that clients see: the one that s is a stripe of, or else s.
func (s *Shard) Served() *Shard {
	if s.Whole != nil {
		return s.Whole
	}
	return s
}

// Wide reports whether s is one of a flood's many stripes. A router then uses its leader and at most one follower.
func (s *Shard) Wide() bool { return s.Whole != nil && s.Class.Policy().Wide(s.Edition.Stripes) }

// Dozes reports whether s is one of many stripes, which slow down while nobody uses them. A silent leader then takes longer to replace.
func (s *Shard) Dozes() bool {
	return s.Whole != nil && !s.Class.Policy().Protected && s.Edition.Stripes >= manyStripes
}

// LeadersOnly reports whether s is Wide, and routers use no follower, since every machine has a leader to keep it busy.
func (s *Shard) LeadersOnly() bool {
	return s.Wide() && s.StripesPerMachine > float64(len(s.Replicas))-0.5
}

// Groups returns the shard's Raft groups: itself, and then any stripes and spares.
func (s *Shard) Groups() []*Shard { return slices.Concat([]*Shard{s}, s.Stripes, s.Spares) }

// KeyGroups returns the groups that have the shard's keys: its stripes, or else itself.
func (s *Shard) KeyGroups() []*Shard {
	if len(s.Stripes) == 0 {
		return []*Shard{s}
	}
	return s.Stripes
}

// Served returns the shards that clients see, which leaves out stripes.
func (c *Cluster) Served() (shards []*Shard) {
	for _, s := range c.Shards {
		if s.Whole == nil {
			shards = append(shards, s)
		}
	}
	return shards
}

func stripeName(whole *Shard, edition uint64, i int) string {
	if edition == 0 {
		return fmt.Sprintf("%s-s%d", whole.Name, i)
	}
	return fmt.Sprintf("%s-e%d-s%d", whole.Name, edition, i)
}

func (b *builder) addStripes(at path, whole *Shard, edition shardapi.Edition, machines []*Machine) (added []*Shard, err error) {
	stripes := edition.Stripes
	for i := range stripes {
		stripe := &Shard{
			Name: stripeName(whole, edition.Number, i), Edition: edition, Class: whole.Class, Prefixes: whole.Prefixes, HistoryAge: whole.HistoryAge,
			BudgetBytes: (whole.BudgetBytes + int64(stripes) - 1) / int64(stripes), Whole: whole, Stripe: i, etcdPrefix: whole.etcdPrefix,
		}
		if b.cluster.shards[stripe.Name] != nil {
			return nil, b.errorf(at.to("name"), "a shard has the name of the stripe %s", stripe.Name)
		}
		b.addShard(stripe, len(whole.Replicas), machines)
		added = append(added, stripe)
	}
	return added, nil
}

func countStripesPerMachine(stripes []*Shard) {
	machines := map[*Machine]bool{}
	for _, stripe := range stripes {
		for _, r := range stripe.Replicas {
			machines[r.Machine] = true
		}
	}
	for _, stripe := range stripes {
		replicas := len(stripe.Whole.Replicas)
		stripe.StripesPerMachine = max(1, float64(len(stripes)*replicas)/float64(max(len(machines), replicas)))
	}
}

// RoutersOf returns the routers that serve a shard.
func (c *Cluster) RoutersOf(s *Shard) []*Router {
	return slices.DeleteFunc(slices.Clone(c.Routers), func(r *Router) bool {
		return !slices.ContainsFunc(r.Ports, func(p Port) bool { return p.Serves(s) })
	})
}
