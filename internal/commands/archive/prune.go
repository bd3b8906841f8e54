package archive

import (
	"context"
	"path"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

func (f *follower) pruneLoop(ctx context.Context) {
	trouble := complaint{log: f.Log, what: "delete old files"}
	for wait := time.Duration(0); pause.For(ctx, wait); wait = min(max(f.Keep/8, time.Second), time.Hour) {
		trouble.note(ctx, prune(ctx, f.Storage, stampOf(time.Now().Add(-f.Keep))))
	}
}

// prune deletes the files that no moment from a time on needs. It keeps each shard's last restorable moment, however old.
func prune(ctx context.Context, s Storage, from stamp) error {
	names, err := s.List(ctx)
	if err != nil {
		return err
	}
	c, firstKept, oldest := contentsOf(names), map[string]stamp{}, from
	for shard, h := range c.shards {
		if len(h.segments) == 0 {
			continue
		}
		if firstKept[shard] = h.segments[0].at; len(h.copies) > 1 {
			if p, found := h.planFor(ctx, s, from); found {
				firstKept[shard] = p.chain[p.starts[0]].at
			}
		}
		oldest = min(oldest, firstKept[shard])
	}
	// One more setting stays, since a segment may name that which was the latest as it began.
	settings, _ := slices.BinarySearch(c.settings, oldest)
	var lists, others []string
	for _, at := range c.settings[:max(settings-2, 0)] {
		others = append(others, settingFile(at))
	}
	for _, name := range slices.Sorted(slices.Values(names)) {
		switch shard, rest, _ := strings.Cut(name, "/"); {
		case stampIn(rest) == 0 || stampIn(rest) >= firstKept[shard]:
		case path.Ext(name) == ".copy":
			lists = append(lists, name)
		default:
			others = append(others, name)
		}
	}
	for _, name := range append(lists, others...) { // what has no copy before it is of no use, so an interruption leaves no damage
		if err := s.Remove(ctx, name); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}
