package proposer

import (
	"testing"
	"time"
)

func TestOnlyAFollowerThatKeepsLosingGroundIsWaitedFor(t *testing.T) {
	const step, leaderBytes, never = 50 * time.Millisecond, 100, time.Minute
	for _, c := range []struct {
		name          string
		awayFor       time.Duration
		followerBytes int64
		waitedFrom    time.Duration
	}{
		{"it keeps up", 0, 100, never},
		{"it is slow", 0, 60, laggardPatience},
		{"it returns, and gains", 25 * time.Second, 110, never},
		{"it returns, and does not gain", 25 * time.Second, 100, 25*time.Second + laggardPatience},
		{"it stays away", never, 100, never},
	} {
		var g laggard
		var s lagSample
		for ; s.at < never && !g.losing; g.observe(s, false) {
			if s.at, s.leader = s.at+step, s.leader+leaderBytes; s.at > c.awayFor {
				s.follower = min(s.follower+c.followerBytes, s.leader)
			}
		}
		if s.at.Truncate(time.Second) != c.waitedFrom {
			t.Errorf("%s: waited for from %v, want %v", c.name, s.at, c.waitedFrom)
		}
	}
}
