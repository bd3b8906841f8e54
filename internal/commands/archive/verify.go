package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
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

// stillHas reports whether the latest setting follows a shard. A restore may have gone back to before its split.
func (c contents) stillHas(ctx context.Context, s Storage, shard string) bool {
	latest, cluster, err := c.settingAt(ctx, s, stampNow()+c.newest)
	return err != nil || cluster.Shard(shard) != nil && !latest.LeftOut.coversAll(cluster.Ownership(cluster.Shard(shard)))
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
