package router

import (
	"context"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// keepRevisionsRising has the shard jump if it is found below a revision that it has had. A restore begins
// by the clock, so with one that is behind, a router that has outlived the old cluster is all that knows better.
func (s *shard) keepRevisionsRising(ctx context.Context) {
	for highest := int64(0); pause.For(ctx, 250*time.Millisecond); {
		view := s.client.View()
		if highest = max(highest, view.Revision); !view.Healthy || view.Revision == highest {
			continue
		}
		// A new leader may only be catching up.
		if now := s.readLatest(ctx, shardapi.OpRevision, nil); now.Code == shardapi.OK && now.Revision < highest {
			s.router.log.Warn("a restore has taken revisions back: moving them on", "shard", s.Name, "revision", now.Revision, "past", highest)
			s.client.Do(ctx, shardapi.OpPassRevision, codec.AppendInt(nil, highest), housekeeping())
		}
	}
}
