package faults

import (
	"testing"
	"time"

	switches "example.com/keyspace.git/internal/replica/faults"
)

// With so many bulk stripes and machines, each router has a follower of each stripe answer its linearizable gets.
// Every follower falls behind in turn, while the others commit.
func TestFollowersThatAnswerGetsFallBehind(t *testing.T) {
	putBack := mishap{begin: func(s *stage, id string) func() {
		spoil := oldDisk.prepare(s, id)
		return func() { s.kill(id); spoil(); s.start(id) }
	}}
	play(t, layout{shard: "events", stripes: 4, machines: "[a, b, c, d, e, f]", rate: 100, long: true}, func(s *stage) {
		for _, m := range []mishap{switched(switches.HangApply), switched(switches.HangSync), paused, putBack} {
			for follower := 1; follower <= 2; follower++ {
				var mends []func()
				for _, stripe := range s.groups()[:s.stripes] {
					mends = append(mends, m.begin(s, stripe[follower]))
				}
				s.serves()
				for _, mend := range mends {
					mend()
				}
				time.Sleep(time.Second) // for routers to go back to the followers
			}
		}
	})
}
