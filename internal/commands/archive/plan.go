package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// A plan says how to bring a shard to a revision.
type plan struct {
	revision int64
	at       stamp     // of the last segment that does not pass the revision
	chain    []segment // whose last has the revision
	starts   []int     // the places in it that have a copy which is early enough, the latest first

	within     bool  // the wanted moment lies somewhere between the last segment and the one before
	passedOver error // why a later segment has no plan, or errNoCopy
}

func (p plan) last() segment { return p.chain[len(p.chain)-1] }

var errNoCopy = errors.New("`keyspace verify` shows what it can")

// planWith returns the plan for a revision in a chain's last segment. It fails with errNoCopy, or with why a copy's list cannot be read.
func (h history) planWith(ctx context.Context, s Storage, chain []segment, revision int64) (plan, error) {
	failure := errNoCopy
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
				failure = cmp.Or(err, failure)
				continue
			}
		}
		p.starts = append(p.starts, i)
	}
	if len(p.starts) == 0 {
		return p, failure
	}
	return p, nil
}

// telling returns the one of two failures of planWith that says more.
func telling(first, second error) error {
	if errors.Is(first, errNoCopy) {
		return second
	}
	return first
}

// planFor returns the plan for the last moment up to a time that has one.
func (h history) planFor(ctx context.Context, s Storage, at stamp) (plan, error) {
	later, _ := h.find(at + 1)
	failure, tried := errNoCopy, map[stamp]bool{}
	for _, last := range slices.Backward(h.segments[:later]) {
		if tried[last.at] {
			continue
		}
		chain := h.chainTo(last)
		p, err := h.planWith(ctx, s, chain, last.revision)
		if p.passedOver = failure; err == nil {
			return p, nil
		}
		failure = telling(failure, err)
		for _, g := range chain {
			tried[g.at] = true
		}
	}
	return plan{}, failure
}

// planForRevision returns the plan with the segment in which a shard reached a revision.
func (h history) planForRevision(ctx context.Context, s Storage, revision int64) (plan, error) {
	failure := errNoCopy
	for _, g := range h.segments {
		before, follows := h.find(g.before)
		if g.revision == revision && h.hasCopy(g) || g.revision >= revision && follows && h.segments[before].revision < revision {
			p, err := h.planWith(ctx, s, h.chainTo(g), revision)
			if err == nil {
				p.within = follows && h.segments[before].revision < revision
				return p, nil
			}
			failure = telling(failure, err)
		}
	}
	return plan{}, failure
}
