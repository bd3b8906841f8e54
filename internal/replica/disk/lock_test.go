package disk

import (
	"context"
	"os/exec"
	"sync"
	"testing"
)

func TestALockIsFreeOnceClosedThoughProgramsAreBeingStarted(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var starting sync.WaitGroup
	defer starting.Wait()
	defer stop()
	starting.Go(func() {
		for range 100 {
			_ = exec.CommandContext(ctx, "true").Run() // only its start matters
		}
		stop()
	})
	for dir := t.TempDir(); ctx.Err() == nil; {
		lock, err := OS().Lock(dir)
		must(t, err)
		must(t, lock.Close())
	}
}
