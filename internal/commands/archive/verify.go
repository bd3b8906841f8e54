package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
)

// Verify reads all of an archive, and reports the spans of time to which each shard can be restored.
// Its error names each file that is damaged or missing, and each shard that the follower has been unable to save.
func Verify(ctx context.Context, s Storage, progress io.Writer) error {
	c, err := readContents(ctx, s)
	if err != nil {
		return err
	}
	age, settings := time.Since(c.newest.time()), map[stamp]error{}
	for _, at := range c.settings {
		_, _, settings[at] = c.settingAt(ctx, s, at)
	}
	var faults []error
	if current, cluster, err := c.settingAt(ctx, s, stampNow()+c.newest); err == nil {
		for _, shard := range cluster.Served() {
			if _, listed := c.shards[shard.Name]; !listed && !current.LeftOut.coversAll(cluster.Ownership(shard)) {
				c.shards[shard.Name] = history{}
			}
		}
	} else if len(c.settings) == 0 {
		faults = append(faults, err)
	}
	var readings []reading
	for _, shard := range slices.Sorted(maps.Keys(c.shards)) {
		readings = append(readings, readAll(ctx, s, shard, c.shards[shard], settings))
	}
	now, err := readContents(ctx, s) // a follower adds and deletes files meanwhile
	if err != nil {
		return err
	}
	for _, at := range now.settings {
		faults = append(faults, settings[at])
	}
	for _, r := range readings {
		spans, found := r.judge(now)
		reportSpans(progress, r.shard, spans)
		var last segment
		if faults = append(faults, found...); len(spans) == 0 {
			faults = append(faults, fmt.Errorf("%s cannot be restored: it has no finished full copy with its changes", r.shard))
		} else if last = spans[len(spans)-1].last; len(found) > 0 {
			faults = append(faults, fmt.Errorf("the latest moment of %s that can still be restored is %v, at revision %d", r.shard, last.at, last.revision))
		}
		if c.stillHas(ctx, s, r.shard) {
			faults = append(faults, r.stalledAfter(ctx, s, r.shard, last.at))
		}
	}
	if c.newest != 0 && age > mostBehind {
		_, _ = fmt.Fprintf(progress, "Nothing has been added for %v, so `keyspace backup --follow` has stopped or cannot save.\n", age.Round(time.Second))
	}
	return errors.Join(faults...)
}

// stillHas reports whether a shard is in the latest setting. A restore may have gone back to before its split.
func (c contents) stillHas(ctx context.Context, s Storage, shard string) bool {
	_, cluster, err := c.settingAt(ctx, s, stampNow()+c.newest)
	return err != nil || cluster.Shard(shard) != nil
}

// A span is a run of segments, such that a shard can be restored to any time from its first to its last.
type span struct{ first, last segment }

func reportSpans(to io.Writer, shard string, spans []span) {
	for i, span := range spans {
		if i > 0 && spans[i-1].last.at < span.first.at {
			_, _ = fmt.Fprintf(to, "%s has no moment between %v and %v\n", shard, spans[i-1].last.at, span.first.at)
		}
		_, _ = fmt.Fprintf(to, "%s can be restored from %v to %v: revisions %d to %d\n", shard, span.first.at, span.last.at, span.first.revision, span.last.revision)
	}
}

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
	var skimming errgroup.Group
	skimming.SetLimit(readsAtOnce)
	for i, g := range h.segments {
		skimming.Go(func() error {
			var read skimmer
			r.failures[i] = g.read(ctx, s, &read)
			r.heads[i] = head{Setting: read.Setting, Copy: read.Copy}
			return nil
		})
	}
	_ = skimming.Wait() // none fails
	for _, g := range h.segments {
		if h.hasCopy(g) {
			r.revisions[g.at], r.unloaded[g.at] = g.checkCopy(ctx, s)
		}
	}
	return r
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

func (g segment) checkCopy(ctx context.Context, s Storage) (revision int64, err error) {
	c, err := g.readCopy(ctx, s)
	if err != nil {
		return 0, err
	}
	loaded, err := g.loadCopy(ctx, s, c)
	loaded.close()
	return c.revision(), err
}
