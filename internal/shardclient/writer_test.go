package shardclient

import (
	"testing"
	"time"

	"keyspace/internal/admission"
	"keyspace/internal/link"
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

func TestWritesThatWaitedForALateLeaderAreNotRefusedWhenItComes(t *testing.T) {
	const writes, electedAt, roundTrip = 100, electionGrace - 2*time.Second, busyTick
	w := writer{queue: admission.NewQueue[*Write](), floor: 1, session: 1}
	for range writes {
		ticket := admission.Ticket{Level: admission.Normal, Cost: 1}
		w.submit(&Write{Ticket: ticket, Caller: waitingCaller{}, progress: progress{sendBy: maxWait, answerBy: maxWait}}, 0)
	}
	// Its window takes one write at a time.
	leader := &contact{conn: new(link.Conn), beacon: shardapi.Beacon{Term: 1, Window: 1}}
	for now := time.Duration(0); len(w.ended) < writes; now += roundTrip {
		if now < electedAt {
			w.follow(nil, now, electionGrace)
		} else {
			w.follow(leader, now, electionGrace)
			w.answered(leader.conn, shardapi.WriteAnswer{Seq: w.floor, Term: 1}, now)
		}
		w.tick(now)
	}
	for i, e := range w.ended {
		if e.reply.Code != shardapi.OK {
			t.Fatalf("outcome %d has code %d", i, e.reply.Code)
		}
	}
}
