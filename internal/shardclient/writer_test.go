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
	// It grants credit for one write at a time.
	leader := &contact{conn: new(link.Conn), beacon: shardapi.Beacon{Term: 1}}
	for now := time.Duration(0); len(w.ended) < writes; now += roundTrip {
		if now < electedAt {
			w.follow(nil, now, electionGrace)
		} else {
			w.follow(leader, now, electionGrace)
			w.granted(leader.conn, shardapi.Grant{Credit: 1})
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

// leaderOnPaper is a leader that takes attempts and answers none by itself.
func leaderOnPaper() *contact {
	return &contact{conn: new(link.Conn), beacon: shardapi.Beacon{Term: 1}}
}

func TestNoTimeoutIsReportedWhileAnAttemptCanBeAppended(t *testing.T) {
	w := writer{queue: admission.NewQueue[*Write](), floor: 1, session: 1, trips: roundTrips{last: 2 * time.Second, before: 2 * time.Second}}
	w.follow(leaderOnPaper(), 0, 0)
	write := &Write{Caller: waitingCaller{}, progress: progress{sendBy: maxWait, answerBy: maxWait}}
	w.submit(write, 0)
	now := time.Duration(0)
	for ; len(w.ended) == 0; now += busyTick {
		w.follow(nil, now, bulkQuorumGrace)
		w.tick(now)
	}
	if code := w.ended[0].reply.Code; code != shardapi.Unknown || now < 4*time.Second {
		t.Errorf("an attempt that lives 4 s ended after %v with code %d", now, code)
	}
}

// A farCaller was last seen at a time that the test sets.
type farCaller struct {
	seen    time.Time
	awaited int
}

func (*farCaller) EarliestDeadline() time.Time               { return time.Time{} }
func (f *farCaller) Seen(time.Time, time.Duration) time.Time { return f.seen }
func (f *farCaller) AwaitSeen(func())                        { f.awaited++ }

func TestAnAttemptEndsSoonAfterItsCallerWasLastSeen(t *testing.T) {
	const now, ms = time.Minute, time.Millisecond
	for name, c := range map[string]struct{ seen, surely, want time.Duration }{
		"its deadline is far off":        {now - 100*ms, now + time.Second, now - 100*ms + longLife},
		"its deadline is near":           {now - 100*ms, now + 50*ms, now + 50*ms},
		"its deadline may have passed":   {now - ms, now - time.Second, now - ms + shortLife},
		"and it was not seen just now":   {now - 100*ms, now - time.Second, 0},
		"it may have canceled, long ago": {now - time.Second, now + time.Second, 0},
	} {
		w := writer{started: time.Now(), queue: admission.NewQueue[*Write](), floor: 1, session: 1}
		w.follow(leaderOnPaper(), now, 0)
		// A pause of this process must not lengthen what follows it.
		for range 100 {
			w.trips.add(0, now)
		}
		caller := &farCaller{seen: w.started.Add(c.seen)}
		write := &Write{Ticket: admission.Ticket{Cost: 1}, Caller: waitingCaller{}, Presence: caller}
		write.progress = progress{sendBy: now + maxWait, answerBy: now + maxWait, surelyWantedUntil: c.surely}
		w.submit(write, now)
		if got, parked := write.progress.appendableUntil, caller.awaited == 1 && !w.hasWork(); got != c.want || parked != (c.want == 0) {
			t.Errorf("%s: it may be appended until %v, want %v; parked: %v", name, got, c.want, parked)
		}
	}
}
