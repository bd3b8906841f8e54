package archive

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/replica/state"
)

// A reading is what came of reading each of a shard's files.
type reading struct {
	history
	shard     string
	settings  map[stamp]error
	heads     []head          // by the segment's place, without their bases
	failures  []error         // likewise
	revisions map[stamp]int64 // of the copies that can be loaded
	unloaded  map[stamp]error
}

func readAll(ctx context.Context, s Storage, shard string, h history, settings map[stamp]error) reading {
	r := reading{h, shard, settings, make([]head, len(h.segments)), make([]error, len(h.segments)), map[stamp]int64{}, map[stamp]error{}}
	next := h.successors()
	for i, g := range h.segments {
		if h.hasCopy(g) {
			r.revisions[g.at], r.unloaded[g.at] = r.replayFrom(ctx, s, i, next)
		}
	}
	var skimming errgroup.Group
	skimming.SetLimit(readsAtOnce)
	for i, g := range h.segments {
		if r.heads[i].Setting == 0 && r.failures[i] == nil {
			skimming.Go(func() error {
				var read skimmer
				r.failures[i] = g.read(ctx, s, &read)
				r.heads[i] = head{Setting: read.Setting, Copy: read.Copy}
				return nil
			})
		}
	}
	_ = skimming.Wait() // none fails
	return r
}

// successors returns, by a segment's time, the place of the next on the branch that goes furthest. A save that seemed to fail leaves a short one.
func (h history) successors() map[stamp]int {
	next, ends := map[stamp]int{}, map[stamp]stamp{}
	for i, g := range slices.Backward(h.segments) {
		if end := max(g.at, ends[g.at]); end > ends[g.before] {
			next[g.before], ends[g.before] = i, end
		}
	}
	return next
}

// replayFrom loads the copy at a place, and brings it forward as a restore would, until a later copy serves. It returns the copy's revision.
func (r reading) replayFrom(ctx context.Context, s Storage, first int, next map[stamp]int) (revision int64, err error) {
	start := r.segments[first]
	c, err := start.readCopy(ctx, s)
	if err != nil {
		return 0, err
	}
	loaded, err := start.loadCopy(ctx, s, c)
	if err != nil {
		return 0, err
	}
	defer loaded.close()
	chain, later := []segment{start}, fullCopy(nil)
	for i, more := next[start.at]; more; i, more = next[r.segments[i].at] {
		g := r.segments[i]
		if later == nil && r.hasCopy(g) {
			later, _ = g.readCopy(ctx, s) // its own turn reports a failure
		}
		if later != nil && later.revision() <= g.revision {
			break
		}
		chain = append(chain, g)
	}
	ahead, trial := openAhead(ctx, s, chain), replay{Replay: state.NewReplay(loaded), stores: loaded}
	defer ahead.stop()
	for _, g := range chain {
		i, _ := r.find(g.at)
		trial.through = g.revision
		if err := g.read(ctx, ahead, &trial); err != nil {
			r.failures[i] = err
			break
		}
		r.heads[i] = head{Setting: trial.head.Setting, Copy: trial.head.Copy}
	}
	return c.revision(), nil
}

// judge returns the spans in the order of their ends. now is a later listing, by which a file may have been let go, or have come since.
func (r reading) judge(now contents) (spans []span, faults []error) {
	later, missing := now.shards[r.shard], map[string]bool{}
	kept := max(r.kept, later.kept)
	lacks := func(at stamp) {
		_, was := r.find(at)
		if _, is := later.find(at); !was && !is && len(r.copies) > 0 && at >= max(kept, r.copies[0]) {
			missing[segmentPattern(r.shard, at)] = true
		}
	}
	for _, at := range r.copies {
		lacks(at)
	}
	if first := (segment{shard: r.shard, at: kept}); kept != 0 && !r.hasCopy(first) && !later.hasCopy(first) {
		missing[first.copyFile()] = true
	}
	floors := map[stamp]int64{} // for each segment that a copy leads to, that copy's revision
	places := map[stamp]int{}   // for each that can be restored, its span's
	for i, g := range r.segments {
		head, counts := r.heads[i], g.at >= kept
		if counts {
			lacks(g.before)
			faults = append(faults, r.failures[i], r.unloaded[g.at])
		}
		floor, reached := floors[g.before]
		if !reached && r.hasCopy(g) && r.unloaded[g.at] == nil {
			floor, reached = r.revisions[g.at], true
		}
		// The segments that follow the first copy that is kept still name the one before, until that copy was finished.
		if named := (segment{shard: r.shard, at: head.Copy}); head.Copy >= max(kept, 1) && !r.hasCopy(named) && !later.hasCopy(named) {
			if _, follows := r.find(head.Copy); follows || !reached {
				missing[named.copyFile()] = true
			}
		}
		if !reached || r.failures[i] != nil {
			continue
		}
		floors[g.at] = floor
		switch place, extends := places[g.before]; {
		case !slices.Contains(now.settings, head.Setting):
			missing[settingFile(head.Setting)] = counts
		case floor > g.revision || r.settings[head.Setting] != nil || !counts && kept <= r.segments[len(r.segments)-1].at:
		case extends && g.at.time().Sub(spans[place].last.at.time()) <= mostBehind:
			spans[place].last, places[g.at] = g, place
		default:
			spans, places[g.at] = append(spans, span{g, g}), len(spans)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(missing)) {
		if missing[name] {
			faults = append(faults, fmt.Errorf("%s is missing", name))
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return int(a.last.at - b.last.at) })
	return spans, slices.DeleteFunc(faults, func(err error) bool { return err == nil })
}
