package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// A Wanted is a moment that an operator asks for.
type Wanted struct {
	Time      time.Time        // if it is zero, that of the earliest of the Revisions, or else the archive's latest
	Revisions map[string]int64 // by shard; these do not go by the time
}

const (
	// mostBehind is how far before the wanted time a shard's moment may be, unless the operator names it.
	mostBehind = 10 * time.Second
	// A revision has a time only if its segment came within mostVague of the one before.
	mostVague = 5 * segmentEvery / 2
)

// A choice is one moment of a whole cluster.
type choice struct {
	Storage
	contents
	setting
	cluster *topology.Cluster
	at      stamp
	named   map[string]plan
	dating  *plan // of the revision that gives the time, if one does
}

func choose(ctx context.Context, s Storage, w Wanted) (c choice, err error) {
	c.Storage, c.named = s, map[string]plan{}
	if c.contents, err = readContents(ctx, s); err != nil {
		return c, err
	}
	if c.at = c.newest; !w.Time.IsZero() {
		c.at = stampOf(w.Time)
	}
	for _, shard := range slices.Sorted(maps.Keys(w.Revisions)) {
		p, err := c.planNamed(ctx, shard, w)
		if err != nil {
			return c, err
		}
		if c.named[shard] = p; w.Time.IsZero() && p.at <= c.at {
			c.at, c.dating = p.at, &p
		}
	}
	c.setting, c.cluster, err = c.settingAt(ctx, s, c.at)
	return c, err
}

// planNamed takes a shard that stayed at its revision as late as the wanted time allows, since its TTL leases went on meanwhile.
func (c choice) planNamed(ctx context.Context, shard string, w Wanted) (plan, error) {
	h, followed := c.shards[shard]
	if !followed {
		return plan{}, fmt.Errorf("the archive has no shard %q: it has %q", shard, slices.Sorted(maps.Keys(c.shards)))
	}
	if !w.Time.IsZero() {
		if p, err := h.planFor(ctx, c.Storage, c.at); err == nil && p.revision == w.Revisions[shard] {
			return p, nil
		}
	}
	p, err := h.planForRevision(ctx, c.Storage, w.Revisions[shard])
	if err != nil {
		err = cmp.Or(ctx.Err(), fmt.Errorf("the archive cannot restore revision %d of %s: %w", w.Revisions[shard], shard, err))
	}
	return p, err
}

func (c choice) planOf(ctx context.Context, shard string) (plan, error) {
	if p, named := c.named[shard]; named {
		return p, nil
	}
	if c.dating == nil {
		return c.planAt(ctx, shard, c.at)
	}
	g := c.dating.last()
	if !c.dating.within || g.at.time().Sub(g.before.time()) <= mostVague {
		return c.planBeside(ctx, shard, c.at)
	}
	// The archive cannot tell when in a pause the revision was made. That does not matter to a shard which took no write in it.
	early, unknown := c.planBeside(ctx, shard, g.before)
	late, err := c.planBeside(ctx, shard, g.at)
	if unknown != nil || err != nil || early.revision != late.revision || late.at.time().Before(g.at.time().Add(-mostVague)) {
		return late, cmp.Or(ctx.Err(), fmt.Errorf("the archive cannot tell what %s held at revision %d of %s, which was made while the backup paused: add `--time %v` to take the other shards from before that pause, or `--time %v` from after it",
			shard, c.dating.revision, g.shard, g.before+sameSecond, g.at+sameSecond))
	}
	late.within = late.at != early.at
	return late, nil
}

// sameSecond is how far apart the stamps of segments may be that were taken together.
const sameSecond = stamp(segmentEvery / 2 / time.Millisecond)

// planBeside returns the plan for the moment that was taken together with another shard's.
func (c choice) planBeside(ctx context.Context, shard string, at stamp) (plan, error) {
	if p, err := c.planAt(ctx, shard, at+sameSecond); err == nil {
		return p, nil
	}
	return c.planAt(ctx, shard, at)
}

func (c choice) planAt(ctx context.Context, shard string, at stamp) (plan, error) {
	h := c.shards[shard]
	p, err := h.planFor(ctx, c.Storage, at)
	if err != nil {
		return p, cmp.Or(ctx.Err(), fmt.Errorf("the archive cannot restore %s to %v or earlier: %w", shard, at, err))
	}
	later, _ := h.find(at + 1)
	first := h.chainTo(h.segments[later-1])[0]
	ended := first.at > p.at && !slices.ContainsFunc(h.segments[later:], func(g segment) bool { return g.before == p.at })
	var why string
	switch {
	case ended && first.before != 0:
		why = segmentPattern(shard, first.before) + " is missing"
	case ended && !errors.Is(p.passedOver, errNoCopy):
		why = p.passedOver.Error()
	case ended:
		why = "it has no full copy for that time"
	case at.time().Sub(p.at.time()) > mostBehind:
		why = "it was not following the shard then"
	default:
		return p, nil
	}
	var flags strings.Builder
	for _, other := range slices.Sorted(maps.Keys(c.named)) {
		fmt.Fprintf(&flags, "--revision %s=%d ", other, c.named[other].revision)
	}
	return p, fmt.Errorf("the archive has no moment of %[1]s at %[2]v, since %[3]s: take only this shard from %[4]v with `%[5]s--revision %[1]s=%[6]d --time %[2]v`, or all shards with `--time %[4]v`",
		shard, at, why, p.at, &flags, p.revision)
}
