package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Verify reads all of an archive, and reports the spans of time to which each shard can be restored. Its error names each file that is damaged or missing.
func Verify(ctx context.Context, s Storage, progress io.Writer) error {
	c, err := readContents(ctx, s)
	if err != nil {
		return err
	}
	var faults []error
	for _, at := range c.settings[:max(len(c.settings)-1, 0)] {
		_, _, err := c.settingAt(ctx, s, at)
		faults = append(faults, err)
	}
	current, cluster, err := c.settingAt(ctx, s, stampNow()+c.newest)
	if faults = append(faults, err); err == nil {
		for _, shard := range cluster.Served() {
			if _, listed := c.shards[shard.Name]; !listed && !current.LeftOut.coversAll(cluster.Ownership(shard)) {
				c.shards[shard.Name] = history{}
			}
		}
	}
	for _, shard := range slices.Sorted(maps.Keys(c.shards)) {
		spans, found := c.check(ctx, s, c.shards[shard])
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for _, span := range spans {
			_, _ = fmt.Fprintf(progress, "%s can be restored from %v to %v: revisions %d to %d\n", shard, span.first.at, span.last.at, span.first.revision, span.last.revision)
		}
		if faults = append(faults, found...); len(spans) == 0 {
			faults = append(faults, fmt.Errorf("%s cannot be restored: it has no finished full copy with its changes", shard))
		} else if last := spans[len(spans)-1].last; len(found) > 0 {
			faults = append(faults, fmt.Errorf("the latest moment of %s that can still be restored is %v, at revision %d", shard, last.at, last.revision))
		}
	}
	return errors.Join(faults...)
}

// A span is a run of segments, to each of which a shard can be restored.
type span struct{ first, last segment }

func (c contents) check(ctx context.Context, s Storage, h history) (spans []span, faults []error) {
	if len(h.copies) == 0 || len(h.segments) == 0 {
		return nil, nil
	}
	missing := map[string]bool{}
	lacks := func(at stamp) {
		if _, found := h.find(at); !found && at >= h.copies[0] {
			missing[segmentPattern(h.segments[0].shard, at)] = true
		}
	}
	for _, at := range h.copies {
		lacks(at)
	}
	unused, _ := h.find(h.copies[0])
	segments := h.segments[unused:]
	settings, faults := skim(ctx, s, segments)
	floors := map[stamp]int64{} // for each segment that a copy leads to, that copy's revision
	for i, g := range segments {
		if lacks(g.before); faults[i] != nil {
			continue
		}
		floor, reached := floors[g.before]
		if h.hasCopy(g) {
			revision, err := g.checkCopy(ctx, s)
			if faults = append(faults, err); err == nil && !reached {
				floor, reached = revision, true
			}
		}
		if !reached {
			continue
		}
		switch floors[g.at] = floor; {
		case !slices.Contains(c.settings, settings[i]):
			missing[settingFile(settings[i])] = true
		case floor > g.revision:
		case len(spans) > 0 && spans[len(spans)-1].last.at == g.before:
			spans[len(spans)-1].last = g
		default:
			spans = append(spans, span{g, g})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(missing)) {
		faults = append(faults, fmt.Errorf("%s is missing", name))
	}
	return spans, slices.DeleteFunc(faults, func(err error) bool { return err == nil })
}

// skim returns the setting that each segment names, or why it cannot be read.
func skim(ctx context.Context, s Storage, segments []segment) ([]stamp, []error) {
	settings, faults := make([]stamp, len(segments)), make([]error, len(segments))
	var reading errgroup.Group
	reading.SetLimit(readsAtOnce)
	for i, g := range segments {
		reading.Go(func() error {
			var read skimmer
			faults[i] = g.read(ctx, s, &read)
			settings[i] = read.Setting
			return nil
		})
	}
	_ = reading.Wait() // none fails
	return settings, faults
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
