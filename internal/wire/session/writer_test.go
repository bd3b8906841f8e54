package session

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const busyTick, silentAfter, quorumGrace, electionGrace = 5 * time.Millisecond, time.Second, 3 * time.Second, 6 * time.Second

type deafConn struct{}

func (deafConn) Queue(link.Kind, func([]byte) []byte) {}
func (deafConn) Flush()                               {}

type patientCaller struct{ tie presence.Tie }

func (c patientCaller) Tie() presence.Tie { return c.tie }
func (patientCaller) Canceled() bool      { return false }
func (patientCaller) Done(shardapi.Reply) {}

func TestAQueuedWriteWaitsOutTheGraceAndHearsOfNoLeader(t *testing.T) {
	for _, grace := range []time.Duration{quorumGrace, electionGrace} {
		// The write comes while the leader is silent, but not yet given up.
		w := Writer{queue: admission.NewQueue[*Write](), floor: 1, leaderLost: silentAfter}
		w.enqueue(&Write{Ticket: admission.Ticket{Level: admission.Normal, Cost: 1}}, 0)
		now := silentAfter
		for ; len(w.ended) == 0; now += busyTick {
			w.Follow(Leader{}, now, grace)
			w.Tick(now)
		}
		if code := w.ended[0].Reply.Code; code != shardapi.NoLeader || now < grace || now > MaxWait {
			t.Errorf("with a grace of %v, it ended after %v with code %d", grace, now, code)
		}
	}
}

func TestWritesThatWaitedForALateLeaderAreNotRefusedWhenItComes(t *testing.T) {
	const writes, electedAt, roundTrip = 100, electionGrace - 2*time.Second, busyTick
	w := Writer{queue: admission.NewQueue[*Write](), floor: 1, session: 1}
	for range writes {
		ticket := admission.Ticket{Level: admission.Normal, Cost: 1}
		w.enqueue(&Write{Ticket: ticket, Caller: patientCaller{}, progress: progress{sendBy: MaxWait, answerBy: MaxWait}}, 0)
	}
	// It grants credit for one write at a time.
	leader := Leader{Conn: deafConn{}, Term: 1, Clock: new(PeerClock)}
	for now := time.Duration(0); len(w.ended) < writes; now += roundTrip {
		if now < electedAt {
			w.Follow(Leader{}, now, electionGrace)
		} else {
			w.Follow(leader, now, electionGrace)
			w.Granted(leader.Conn, shardapi.Grant{Credit: 1})
			w.Answered(leader.Conn, shardapi.WriteAnswer{Seq: w.floor, Term: 1}, now)
		}
		w.Tick(now)
	}
	for i, e := range w.ended {
		if e.Reply.Code != shardapi.OK {
			t.Fatalf("outcome %d has code %d", i, e.Reply.Code)
		}
	}
}

// leaderOnPaper is a leader that takes attempts and answers none by itself.
func leaderOnPaper() Leader {
	return Leader{Conn: deafConn{}, Term: 1, Clock: new(PeerClock)}
}

func TestNoTimeoutIsReportedWhileAnAttemptCanBeAppended(t *testing.T) {
	w := Writer{queue: admission.NewQueue[*Write](), floor: 1, session: 1, trips: roundTrips{last: 2 * time.Second, before: 2 * time.Second}}
	w.Follow(leaderOnPaper(), 0, 0)
	write := &Write{Caller: patientCaller{}, progress: progress{sendBy: MaxWait, answerBy: MaxWait}}
	w.enqueue(write, 0)
	now := time.Duration(0)
	for ; len(w.ended) == 0; now += busyTick {
		w.Follow(Leader{}, now, time.Second)
		w.Tick(now)
	}
	if code := w.ended[0].Reply.Code; code != shardapi.Unknown || now < 4*time.Second {
		t.Errorf("an attempt that lives 4 s ended after %v with code %d", now, code)
	}
}

// A farCaller was last seen at a time that the test sets.
type farCaller struct {
	seen    time.Time
	awaited int
}

func (f *farCaller) Seen() presence.Sighting { return presence.Sighting{Asked: f.seen, At: f.seen} }
func (*farCaller) Probe()                    {}
func (f *farCaller) AwaitSeen(func(bool))    { f.awaited++ }

func TestAnAttemptEndsSoonAfterItsCallerWasLastSeen(t *testing.T) {
	const now, ms = time.Minute, time.Millisecond
	for name, c := range map[string]struct{ seen, surely, want time.Duration }{
		"its deadline is far off":        {now - 100*ms, now + time.Second, now - 100*ms + longLife},
		"its deadline is near":           {now - 100*ms, now + 50*ms, now + 50*ms},
		"its deadline may have passed":   {now - ms, now - time.Second, now - ms + shortLife},
		"and it was not seen just now":   {now - 100*ms, now - time.Second, 0},
		"it may have canceled, long ago": {now - time.Second, now + time.Second, 0},
	} {
		w := Writer{options: Options{Epoch: time.Now()}, queue: admission.NewQueue[*Write](), floor: 1, session: 1}
		w.Follow(leaderOnPaper(), 0, 0)
		// A pause of this process must not lengthen what follows it.
		for range 100 {
			w.trips.add(0, now)
		}
		caller := &farCaller{seen: w.options.Epoch.Add(c.seen)}
		write := &Write{Ticket: admission.Ticket{Cost: 1}, Caller: patientCaller{}}
		write.progress = progress{tie: presence.Tie{Line: caller}, sendBy: now + MaxWait, answerBy: now + MaxWait, surelyWantedUntil: c.surely}
		w.enqueue(write, now)
		if got, parked := write.progress.appendableUntil, caller.awaited == 1 && w.outstanding == 0; got != c.want || parked != (c.want == 0) {
			t.Errorf("%s: it may be appended until %v, want %v; parked: %v", name, got, c.want, parked)
		}
	}
}

type countingConn struct {
	deafConn
	flushes int
}

func (c *countingConn) Flush() { c.flushes++ }

func TestQuietFlowsAloneGoAheadOfTheCreditAndNotFar(t *testing.T) {
	const cost, flood = 1000, 0
	w, conn := NewWriter(Options{}, 0), new(countingConn)
	w.session = 1
	w.Follow(Leader{Conn: conn, Term: 1, Clock: new(PeerClock)}, 0, 0)
	sends := func(flow admission.Flow) bool {
		outstanding, flushes := w.outstanding, conn.flushes
		w.Submit(&Write{Ticket: admission.Ticket{Level: admission.Bulk, Flow: flow, Cost: cost}, Caller: patientCaller{}}, nil, 0)
		return w.outstanding > outstanding && conn.flushes > flushes
	}
	for range 1000 {
		sends(flood)
	}
	quiet := admission.Flow(flood)
	for round := range 3 {
		full, overtook := w.outstanding, 0
		if sends(flood) || full > admission.FirstGrant.Credit+cost {
			t.Fatalf("round %d: the flood has %d outstanding", round, w.outstanding)
		}
		for quiet++; sends(quiet); quiet++ {
			overtook += cost
		}
		if overtook < quietCredit || overtook > quietCredit+cost {
			t.Errorf("round %d: quiet flows sent %d at once", round, overtook)
		}
		for range 100 {
			w.Answered(conn, shardapi.WriteAnswer{Seq: w.floor, Term: 1}, 0)
		}
		w.Pump(0)
	}
}
