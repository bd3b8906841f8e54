package shardclient

import (
	"testing"
	"time"

	"keyspace/internal/admission"
	"keyspace/internal/shardapi"
)

func TestAQueuedWriteWaitsOutTheGraceAndHearsOfNoLeader(t *testing.T) {
	for _, grace := range []time.Duration{quorumGrace, electionGrace} {
		// The write comes while the leader is silent, but not yet given up.
		w := writer{queue: admission.NewQueue[*Write](), floor: 1, leaderLost: silentAfter}
		w.submit(&Write{Ticket: admission.Ticket{Level: admission.Normal, Cost: 1}}, 0)
		now := silentAfter
		for ; len(w.ended) == 0; now += busyTick {
			w.follow(nil, now, grace)
			w.tick(now)
		}
		if code := w.ended[0].reply.Code; code != shardapi.NoLeader || now < grace || now > maxWait {
			t.Errorf("with a grace of %v, it ended after %v with code %d", grace, now, code)
		}
	}
}
