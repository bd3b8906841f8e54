package session

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A presentCaller answers every ping at once, up to its deadline and for all the router knows beyond.
type presentCaller struct{ now func() time.Time }

func (c *presentCaller) Seen() presence.Sighting {
	return presence.Sighting{Asked: c.now(), At: c.now()}
}
func (*presentCaller) Probe()               {}
func (*presentCaller) AwaitSeen(func(bool)) {}

// The request may have been on its way ever since the last ping, so the caller's deadline may be that much sooner than it seems.
func TestAWriteOfABusyConnectionNeverOutlivesItsDeadline(t *testing.T) {
	const sent, sincePing, timeout, roundTrip = time.Minute, 120 * time.Millisecond, time.Second, 40 * time.Millisecond
	epoch := time.Now()
	w := Writer{options: Options{Epoch: epoch}, queue: admission.NewQueue[*Write](), floor: 1, session: 1}
	leader := leaderOnPaper()
	w.Follow(leader, sent, 0)
	now := sent + sincePing
	caller := &presentCaller{func() time.Time { return epoch.Add(now) }}
	write := &Write{
		Ticket: admission.Ticket{Cost: 1}, Caller: patientCaller{presence.Tie{Line: caller, EarliestDeadline: epoch.Add(sent + timeout)}},
		Deadline: epoch.Add(sent + sincePing + timeout),
	}
	for w.Submit(write, nil, now); len(w.ended) == 0; w.Tick(now) {
		now += roundTrip
		w.Answered(leader.Conn, shardapi.WriteAnswer{Seq: 1, Term: 1, Reply: shardapi.Reply{Code: shardapi.Resend}}, now)
	}
	if until := write.progress.appendableUntil - sent; until > timeout || until < timeout/2 {
		t.Errorf("a write with a timeout of %v could be appended for %v", timeout, until)
	}
}
