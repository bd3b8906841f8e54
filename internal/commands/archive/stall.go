package archive

import (
	"context"
	"fmt"
	"time"

	"example.com/keyspace.git/internal/commands/backup"
)

// A follower that cannot save a shard tells whichever side it still reaches. The replicas hear how old
// the archive is, for the alert. The archive gets a note, for which Verify fails until a later moment can be restored.

// stallAfter outlasts a failover and a restart.
const stallAfter = 30 * time.Second

// A stall is a time in which a shard's follower has failed, and has added no moment that can be restored.
type stall struct {
	Since time.Time `json:"since"`
	Why   string    `json:"why"`
	noted bool
}

func stallFile(shard string, at stamp) string { return shard + "/" + at.inName() + ".stalled" }

// noteStall takes the outcome of each try.
func (s *shardFollower) noteStall(ctx context.Context, err error) {
	switch {
	case err == nil && s.copies.leadTo(s.chain.segment):
		s.stall = stall{}
	case err == nil:
		err = s.copies.failure
	}
	if err == nil || s.stall.noted {
		return
	}
	if s.stall.Why = err.Error(); s.stall.Since.IsZero() {
		s.stall.Since = time.Now()
	} else if time.Since(s.stall.Since) > stallAfter {
		s.stall.noted = saveChecked(ctx, s.Storage, stallFile(s.name, max(stampNow(), s.chain.at)), backup.WritingJSON(s.stall)) == nil
	}
}

// stalledAfter returns the latest stall that was noted after a time, as an error.
func (h history) stalledAfter(ctx context.Context, s Storage, shard string, at stamp) error {
	if len(h.stalls) == 0 || h.stalls[len(h.stalls)-1] < at {
		return nil
	}
	var found stall
	if err := readJSON(ctx, s, stallFile(shard, h.stalls[len(h.stalls)-1]), &found); err != nil {
		return err
	}
	return fmt.Errorf("the backup has been unable to save %s since %v, which harms no earlier moment: %q", shard, stampOf(found.Since), found.Why)
}
