package leaseparts

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// A Remnant is a lease that has outlasted a part, or a part whose ID has passed to a later grant.
// Any call here would find that out, but a store that knows a lease by its ID alone would keep it alive.
type Remnant struct {
	Shard string
	shardapi.LeaseFacts
}

// Remnants compares the homes' lists with the holders' parts, and asks again only where they differ. It misses none if all the shards are frozen.
func (shards Shards) Remnants(ctx context.Context, names []string) ([]Remnant, error) {
	unmatched, err := shards.unmatched(ctx, names)
	if err != nil {
		return nil, err
	}
	const parallel = 256
	var asking errgroup.Group
	asking.SetLimit(parallel)
	found, next := make([]Remnant, len(unmatched)), 0
	for part, suspect := range unmatched {
		place := &found[next]
		next++
		asking.Go(func() error {
			is, err := shards.isRemnant(ctx, suspect, part)
			if is {
				*place = suspect
			}
			return err
		})
	}
	err = asking.Wait()
	return slices.DeleteFunc(found, func(r Remnant) bool { return r.ID == 0 }), err
}

// unmatched returns the parts that are listed or open, and not both, with the side that has each.
func (shards Shards) unmatched(ctx context.Context, names []string) (map[shardapi.LeasePart]Remnant, error) {
	sides := map[shardapi.LeasePart]Remnant{}
	for _, name := range names {
		err := shards.eachInParts(ctx, name, nil, func(facts shardapi.LeaseFacts) {
			parts := facts.Parts
			if facts.Kind == shardapi.OpenPart {
				parts = []shardapi.LeasePart{{ID: facts.ID, Number: facts.Number, Shard: name}}
			}
			for _, part := range parts {
				if _, matched := sides[part]; matched {
					delete(sides, part)
				} else {
					sides[part] = Remnant{name, facts}
				}
			}
		})
		if err != nil {
			return nil, err
		}
	}
	return sides, nil
}

func (shards Shards) isRemnant(ctx context.Context, suspect Remnant, part shardapi.LeasePart) (bool, error) {
	if suspect.Kind == shardapi.WholeLease {
		held, _, err := shards.look(ctx, part)
		return held.Fate == shardapi.PartEnded, err
	}
	lease, err := Home{Name: suspect.Home, Shards: shards}.Facts(ctx, part.ID)
	return suspect.Grant < lease.Since && !slices.Contains(lease.Parts, part), err
}

// Prune ends a remnant in h's own shard.
func (h Home) Prune(ctx context.Context, r Remnant) error {
	if r.Kind == shardapi.OpenPart {
		return h.Shards.end(ctx, shardapi.LeasePart{ID: r.ID, Number: r.Number, Shard: h.Name})
	}
	if err := h.finish(ctx, r.LeaseFacts); CodeOf(err) != shardapi.LeaseNotFound {
		return err
	}
	return nil
}
