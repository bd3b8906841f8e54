package session

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestWritesKeepTheLeadersPaceOnlyWhileAnAnswerIsToCome(t *testing.T) {
	const pace, cost, credit = 30 * time.Millisecond, 1000, 20_000
	w, conn := NewWriter(Options{Stripes: 8}, 0), new(countingConn)
	w.session = 1
	w.Follow(Leader{Conn: conn, Term: 1, Clock: new(PeerClock)}, 0, 0)
	w.Granted(conn, shardapi.Grant{Credit: credit, Pace: pace})
	leave := func(writes int, now time.Duration) bool {
		before := conn.flushes
		for range writes {
			w.Submit(&Write{Ticket: admission.Ticket{Level: admission.Bulk, Cost: cost}, Caller: patientCaller{}}, nil, now)
		}
		w.Pump(now)
		return conn.flushes > before
	}
	if !leave(1, 0) || leave(3, pace-1) || !leave(0, pace) {
		t.Fatal("the first write waited, or the next did not leave at the pace")
	}
	if leave(credit/cost/2-1, pace) || !leave(1, pace) {
		t.Fatal("writes did not leave just when they had half the credit")
	}
	for leave(1, pace); w.outstanding > cost; {
		w.Answered(conn, shardapi.WriteAnswer{Seq: w.floor, Term: 1}, pace)
	}
	if !leave(0, pace) {
		t.Error("a write waits, though no answer is to come")
	}
}
