package archive

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/cluster/topology"
)

// A Wanted is a moment that an operator asks for.
type Wanted struct {
	Time      time.Time        // if it is zero, that of the earliest of the Revisions, or else the archive's latest
	Revisions map[string]int64 // by shard; these do not go by the time
}

// mostBehind is how far before the wanted time a shard's moment may be, unless the operator names it.
const mostBehind = 10 * time.Second

// A plan says how to bring a shard to a revision.
type plan struct {
	revision int64
	at       stamp     // of the last segment that does not pass the revision
	chain    []segment // whose last has the revision
	starts   []int     // the places in it that have a copy which is early enough, the latest first
}

// planWith reports whether a chain has a copy from which its last segment, or a revision in that, can be reached.
func (h history) planWith(ctx context.Context, s Storage, chain []segment, revision int64) (plan, bool) {
	last := chain[len(chain)-1]
	p := plan{revision: revision, at: last.at, chain: chain}
	if revision < last.revision {
		p.at = last.before
	}
	for i, g := range slices.Backward(chain) {
		if !h.hasCopy(g) {
			continue
		}
		if len(p.starts) == 0 { // those before it are earlier still
			if c, err := g.readCopy(ctx, s); err != nil || c.revision() > revision {
				continue
			}
		}
		p.starts = append(p.starts, i)
	}
	return p, len(p.starts) > 0
}

// planFor returns the plan for the last moment up to a time that has one.
func (h history) planFor(ctx context.Context, s Storage, at stamp) (plan, bool) {
	for later, _ := h.find(at + 1); later > 0; {
		last := h.segments[later-1]
		chain := h.chainTo(last)
		if p, found := h.planWith(ctx, s, chain, last.revision); found {
			return p, true
		}
		later, _ = h.find(chain[0].at)
	}
	return plan{}, false
}

func (h history) planForRevision(ctx context.Context, s Storage, revision int64) (plan, bool) {
	for _, g := range h.segments {
		before, follows := h.find(g.before)
		if g.revision == revision && h.hasCopy(g) || g.revision >= revision && follows && h.segments[before].revision < revision {
			if p, found := h.planWith(ctx, s, h.chainTo(g), revision); found {
				return p, true
			}
		}
	}
	return plan{}, false
}

// A choice is one moment of a whole cluster.
type choice struct {
	Storage
	contents
	setting
	cluster *topology.Cluster
	at      stamp
	named   map[string]plan
}

func choose(ctx context.Context, s Storage, w Wanted) (c choice, err error) {
	c.Storage, c.named = s, map[string]plan{}
	if c.contents, err = readContents(ctx, s); err != nil {
		return c, err
	}
	c.at = c.newest
	for _, shard := range slices.Sorted(maps.Keys(w.Revisions)) {
		h, followed := c.shards[shard]
		if !followed {
			return c, fmt.Errorf("the archive has no shard %q: it has %q", shard, slices.Sorted(maps.Keys(c.shards)))
		}
		p, found := h.planForRevision(ctx, s, w.Revisions[shard])
		if !found {
			return c, cmp.Or(ctx.Err(), fmt.Errorf("the archive cannot restore revision %d of %s: `keyspace verify` shows what it can", w.Revisions[shard], shard))
		}
		c.named[shard], c.at = p, min(c.at, p.at)
	}
	if !w.Time.IsZero() {
		c.at = stampOf(w.Time)
	}
	c.setting, c.cluster, err = c.settingAt(ctx, s, c.at)
	return c, err
}

func (c choice) planOf(ctx context.Context, shard string) (plan, error) {
	if p, named := c.named[shard]; named {
		return p, nil
	}
	h := c.shards[shard]
	p, found := h.planFor(ctx, c.Storage, c.at)
	if !found {
		return p, cmp.Or(ctx.Err(), fmt.Errorf("the archive cannot restore %s to %v or earlier: `keyspace verify` shows what it can", shard, c.at))
	}
	later, _ := h.find(c.at + 1)
	var why string
	switch first := h.chainTo(h.segments[later-1])[0]; {
	case first.at > p.at && first.before != 0:
		why = segmentPattern(shard, first.before) + " is missing"
	case first.at > p.at:
		why = "it has no full copy for that time"
	case c.at.time().Sub(p.at.time()) > mostBehind:
		why = "it was not following the shard then"
	default:
		return p, nil
	}
	return p, fmt.Errorf("the archive has no moment of %s at %v, since %s: take the shard's last before that with `--revision %[1]s=%[4]d`, or all shards' with `--time %v`",
		shard, c.at, why, p.revision, p.at)
}
