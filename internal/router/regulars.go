package router

import (
	"context"
	"os"
	"path/filepath"
	"time"

	"example.com/keyspace.git/internal/wire/pause"
)

const saveRegularsEvery = time.Second

// keepRegulars gives a shard the regular keys that it had before the router's restart, and saves them as they change.
// Only the choice of a flow depends on the file, so it is not synced, and any part of it will do.
func (s *shard) keepRegulars(ctx context.Context, runDir string) {
	name := filepath.Join(runDir, s.router.self.ID+"."+s.Name+".regulars")
	saved, _ := os.ReadFile(name) // none, at first
	s.renewals.Load(saved)
	go func() {
		for pause.For(ctx, saveRegularsEvery) {
			if saved, changed := s.renewals.Save(); changed {
				if err := os.WriteFile(name, saved, 0o600); err != nil {
					s.router.log.Warn("the regular keys could not be saved", "error", err)
				}
			}
		}
	}()
}
