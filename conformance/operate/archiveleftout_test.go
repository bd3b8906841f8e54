package operate

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/harness"
)

func TestVerifyForgetsTheStallOfAShardThatIsNoLongerFollowed(t *testing.T) {
	t.Parallel()
	const stalled = "has been unable to save events"
	c, archive := harness.Start(t, harness.Options{Config: "shards: [{name: events, replicas: 1}, {name: default, replicas: 1}]", Args: []string{"--no-restart"}}), t.TempDir()
	awaitVerify := func(wantStalled bool) {
		if !harness.Await(time.Second, func() bool {
			out, err := c.Run("verify", archive)
			return (err != nil) == wantStalled && strings.Contains(out, stalled) == wantStalled
		}) {
			t.Fatalf("whether events have stalled is never %v", wantStalled)
		}
	}
	everything := c.Follow(archive, "--everything")
	c.AwaitArchived(archive)
	c.Kill("events-1")
	time.Sleep(30 * time.Second)
	awaitVerify(true)
	everything.Signal(syscall.SIGTERM)
	_ = everything.Wait() // it was interrupted
	c.Follow(archive)
	awaitVerify(false)
}
