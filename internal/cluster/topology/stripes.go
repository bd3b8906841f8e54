package topology

import (
	"fmt"

	"github.com/cespare/xxhash/v2"
)

const maxStripes = 1024

// StripeOf returns the stripe that holds a key. Stored keys depend on it, so the hash can never change.
func StripeOf(key []byte, stripes int) int { return int(xxhash.Sum64(key) % uint64(stripes)) }

// Served returns the shard that clients see: the one that s is a stripe of, or else s.
func (s *Shard) Served() *Shard {
	if s.Whole != nil {
		return s.Whole
	}
	return s
}

// Groups returns the shard's Raft groups: itself, and then any stripes.
func (s *Shard) Groups() []*Shard { return append([]*Shard{s}, s.Stripes...) }

// Served returns the shards that clients see, which leaves out stripes.
func (c *Cluster) Served() (shards []*Shard) {
	for _, s := range c.Shards {
		if s.Whole == nil {
			shards = append(shards, s)
		}
	}
	return shards
}

func stripeName(whole *Shard, i int) string { return fmt.Sprintf("%s-s%d", whole.Name, i) }

// addStripes makes whole the ordering group of so many stripes, unless that is one.
func (b *builder) addStripes(at path, whole *Shard, stripes int, machines []*Machine) error {
	b.groups[len(b.groups)-1].orders = stripes
	for i := 0; stripes > 1 && i < stripes; i++ {
		stripe := &Shard{
			Name: stripeName(whole, i), Class: whole.Class, Prefixes: whole.Prefixes, HistoryAge: whole.HistoryAge,
			BudgetBytes: (whole.BudgetBytes + int64(stripes) - 1) / int64(stripes), Whole: whole, Stripe: i, etcdPrefix: whole.etcdPrefix,
		}
		if b.cluster.shards[stripe.Name] != nil {
			return b.errorf(at.to("name"), "a shard has the name of the stripe %s", stripe.Name)
		}
		b.addShard(stripe, len(whole.Replicas), machines)
		whole.Stripes = append(whole.Stripes, stripe)
	}
	return nil
}

func (s *Shard) countStripesPerMachine() float64 {
	machines := map[*Machine]bool{}
	for _, stripe := range s.Stripes {
		for _, r := range stripe.Replicas {
			machines[r.Machine] = true
		}
	}
	return max(1, float64(len(s.Stripes)*len(s.Replicas))/float64(max(len(machines), len(s.Replicas))))
}
