package migrate

import (
	"context"
	"os/exec"
	"testing"
	"time"
)

func TestAStandByThatDoesNotGetReadyIsAnError(t *testing.T) {
	t.Parallel()
	for _, program := range []string{"false", "cat"} { // one ends, and one waits
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		if _, err := startStandBy(ctx, exec.Command(program)); err == nil {
			t.Errorf("%s was taken for ready", program)
		}
		cancel()
	}
}

func TestAMemberWithoutItsSocketIsNotRunning(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*lateFor)
	defer cancel()
	if err := awaitMember(ctx, Etcds{}, "unix://"+t.TempDir()+"/s"); err != nil || ctx.Err() != nil {
		t.Errorf("the wait did not end by itself: %v, %v", err, ctx.Err())
	}
}
