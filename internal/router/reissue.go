package router

import (
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/google/renameio/v2"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// keepRevisionsRising has the shard jump if it is found below a revision that it has had. A restore begins
// by the clock, so with one that is behind, a router that has outlived the old cluster is all that knows better.
// It saves the first revision that it sees of each epoch, so a restart takes little of that knowledge away.
func (s *shard) keepRevisionsRising(ctx context.Context, runDir string) {
	name := filepath.Join(runDir, s.router.self.ID+"."+s.Name+".revision")
	text, _ := os.ReadFile(name) // none, before the first restore or recovery
	saved, _ := strconv.ParseInt(string(text), 10, 64)
	for highest := saved; pause.For(ctx, 250*time.Millisecond); {
		view := s.client.View()
		if highest = max(highest, view.Revision); highest/shardapi.RevisionsPerEpoch > saved/shardapi.RevisionsPerEpoch {
			saved = highest
			if err := renameio.WriteFile(name, strconv.AppendInt(nil, saved, 10), 0o600); err != nil {
				s.router.log.Warn("the shard's revision could not be saved", "shard", s.Name, "error", err)
			}
		}
		if !view.Healthy || view.Revision == highest {
			continue
		}
		// A new leader may only be catching up.
		if now := s.readLatest(ctx, shardapi.OpRevision, nil); now.Code == shardapi.OK && now.Revision < highest {
			s.router.log.Warn("a restore has taken revisions back: moving them on", "shard", s.Name, "revision", now.Revision, "past", highest)
			s.client.Do(ctx, shardapi.OpPassRevision, codec.AppendInt(nil, highest), housekeeping())
		}
	}
}
