package archive

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"example.com/keyspace.git/internal/commands/backup"
	"example.com/keyspace.git/internal/replica/disk"
	"example.com/keyspace.git/internal/replica/state"
)

// Extract writes a backup of one of an archive's moments into dir, and reports which moment each shard got.
func Extract(ctx context.Context, s Storage, w Wanted, dir string, progress io.Writer) error {
	c, err := choose(ctx, s, w)
	if err != nil {
		return err
	}
	plans := map[string]plan{}
	for _, shard := range c.cluster.Served() {
		if !c.LeftOut.coversAll(c.cluster.Ownership(shard)) {
			if plans[shard.Name], err = c.planOf(ctx, shard.Name); err != nil {
				return err
			}
		}
	}
	if err := c.addDenials(ctx); err != nil {
		return err
	}
	draft, err := backup.Begin(disk.OS(), dir)
	if err != nil {
		return err
	}
	defer func() { _ = draft.Close() }()
	draft.Taken = c.newest.time().Truncate(time.Second) // a restore goes past the revisions of that time
	for _, shard := range c.cluster.Served() {
		p, followed := plans[shard.Name]
		if !followed {
			if err := draft.AddEmpty(shard); err != nil {
				return err
			}
			_, _ = fmt.Fprintf(progress, "%s starts with no keys, since the archive leaves it out\n", shard.Name)
			continue
		}
		var keys int64
		err := c.replay(ctx, shard, p, func(r *replay) error {
			for i, store := range r.stores {
				if err := draft.Add(r.copy[i], store); err != nil {
					return err
				}
				keys += store.Stats().Keys
			}
			for _, id := range r.MadeUp {
				_, _ = fmt.Fprintf(progress, "The TTL lease %016x began and ended between two moments of %s, so its TTL is unknown. It gets %v: revoke it at that shard's port if its keys should go sooner.\n", id, shard.Name, state.UnknownTTL)
			}
			return nil
		})
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintf(progress, "%s is as it was at revision %d, %s, with %s keys\n", shard.Name, p.revision, p.when(), humanize.Comma(keys))
	}
	if epoch := c.lastEpoch(ctx); epoch > 0 {
		if err := draft.NoteRestore(epoch); err != nil {
			return err
		}
	}
	return draft.Finish(c.Setting)
}

// lastEpoch returns that of the archive's highest revisions. A restore or recovery whose clock was ahead may have begun it.
func (c choice) lastEpoch(ctx context.Context) (epoch uint64) {
	for _, h := range c.shards {
		if len(h.segments) > 0 {
			var read skimmer
			highest := slices.MaxFunc(h.segments, func(a, b segment) int { return cmp.Compare(a.revision, b.revision) })
			_ = highest.read(ctx, c.Storage, &read) // its damage must not bar an earlier moment
			epoch = max(epoch, read.Basis.Epoch)
		}
	}
	return epoch
}

func (p plan) when() string {
	if last := p.last(); last.at != p.at {
		return fmt.Sprintf("between %v and %v", p.at, last.at)
	}
	return "at " + p.at.String()
}
