package archive

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"time"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/wire/pause"
)

func (f *follower) pruneLoop(ctx context.Context) {
	trouble := complaint{log: f.Log, what: "delete old files"}
	keptVersions := complaint{log: f.Log, what: "free the space of old files"}
	for wait := time.Duration(0); pause.For(ctx, wait); wait = min(max(f.Keep/8, time.Second), time.Hour) {
		trouble.note(ctx, f.prune(ctx))
		keptVersions.note(ctx, f.Storage.CheckRemovals(ctx))
	}
}

func (f *follower) prune(ctx context.Context) error {
	began := time.Now()
	names, err := f.Storage.List(ctx)
	if err != nil {
		return err
	}
	slices.Sort(names)
	c := contentsOf(names)
	f.noticeLosses(ctx, c, names, began)
	return c.prune(ctx, f.Storage, names, stampOf(began.Add(-f.Keep)))
}

// noticeLosses has a new copy taken of each shard whose latest segment has lost a file that it needs.
func (f *follower) noticeLosses(ctx context.Context, c contents, names []string, listed time.Time) {
	for name, s := range f.shards.Range {
		if !c.shards[name.(string)].endsWhole(ctx, f.Storage, names) {
			s.(*shardFollower).copies.lacked.Store(&listed)
		}
	}
}

func (h history) endsWhole(ctx context.Context, s Storage, names []string) bool {
	if len(h.segments) == 0 {
		return false
	}
	for _, g := range slices.Backward(h.chainTo(h.segments[len(h.segments)-1])) {
		if h.hasCopy(g) {
			c, err := g.readCopy(ctx, s)
			return err == nil && !slices.ContainsFunc(c, func(group backup.Shard) bool {
				_, listed := slices.BinarySearch(names, g.copyFolder()+"/"+group.File())
				return !listed
			})
		}
	}
	return false
}

// prune deletes the files that no moment from a time on needs. It keeps each shard's last restorable moment, however old.
func (c contents) prune(ctx context.Context, s Storage, names []string, from stamp) error {
	var failures []error
	firstKept, oldest := map[string]stamp{}, from
	for shard, h := range c.shards {
		if len(h.segments) == 0 {
			continue
		}
		first, err := h.firstNeeded(ctx, s, from)
		failures = append(failures, err)
		if first > max(h.kept, h.segments[0].at) {
			if err := s.Save(ctx, keptFile(shard, first), backup.Writing(nil)); err != nil {
				failures = append(failures, err) // a full disk needs the room, even if Verify names what goes meanwhile
			}
		}
		firstKept[shard], oldest = first, min(oldest, first)
	}
	// One more setting stays, since a segment may name that which was the latest as it began.
	settings, _ := slices.BinarySearch(c.settings, oldest)
	var lists, others []string
	for _, name := range names {
		switch shard, rest, _ := strings.Cut(name, "/"); {
		case stampIn(rest) == 0 || stampIn(rest) >= firstKept[shard]:
		case path.Ext(name) == ".copy":
			lists = append(lists, name)
		default:
			others = append(others, name)
		}
	}
	for _, at := range c.settings[:max(settings-2, 0)] {
		others = append(others, settingFile(at))
	}
	for _, name := range append(lists, others...) { // what has no copy before it is of no use, so an interruption leaves no damage
		if err := s.Remove(ctx, name); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return errors.Join(failures...)
}

// firstNeeded returns the time of the earliest copy that a moment from a time on needs. That is one which it has found whole, or else all is needed.
// Its error names any that was not.
func (h history) firstNeeded(ctx context.Context, s Storage, from stamp) (first stamp, err error) {
	all := max(h.kept, h.segments[0].at)
	if len(h.copies) < 2 {
		return all, nil
	}
	p, err := h.planFor(ctx, s, from)
	if errors.Is(err, errNoCopy) {
		return all, nil
	} else if err != nil {
		return all, err
	}
	first, err = p.wholeCopy(ctx, s, all)
	later, _ := h.find(from + 1)
	for _, g := range h.segments[later:] { // another chain may run beside that one
		i, found := h.find(g.before)
		if !found || i >= later || g.before == p.at {
			continue
		}
		chain := h.chainTo(h.segments[i])
		if other, none := h.planWith(ctx, s, chain, h.segments[i].revision); none == nil {
			at, damage := other.wholeCopy(ctx, s, all)
			first, err = min(first, at), errors.Join(err, damage)
		} else {
			first = min(first, max(all, chain[0].at))
		}
	}
	return first, err
}

// wholeCopy returns the time of the plan's latest copy whose checksums hold, or earliest if that is no later.
func (p plan) wholeCopy(ctx context.Context, s Storage, earliest stamp) (_ stamp, damage error) {
	for _, start := range p.starts {
		g := p.chain[start]
		if g.at <= earliest {
			break
		}
		err := g.checkSums(ctx, s)
		if damage = errors.Join(damage, err); err == nil {
			return g.at, damage
		}
	}
	return earliest, damage
}
