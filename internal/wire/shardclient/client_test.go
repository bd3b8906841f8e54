package shardclient

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A scriptedLeader is a one-replica shard that opens sessions by itself, and leaves every other answer to the test.
type scriptedLeader struct {
	t        *testing.T
	client   *Client
	attempts chan shardapi.WriteRequest

	mu   sync.Mutex
	conn *link.Conn
	term uint64
}

// longLife is how long package session lets an attempt live.
const longLife = 500 * time.Millisecond

// leaderAhead is how far the leader's clock is ahead of the client's.
const leaderAhead = 1000 * time.Hour

func startLeader(t *testing.T) *scriptedLeader {
	t.Helper()
	listener, err := (&net.ListenConfig{}).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	cluster, err := topology.Parse([]byte("id: test\nshards: [{name: default, replicas: 1}]"))
	if err != nil {
		t.Fatal(err)
	}
	cluster.Default().Replicas[0].Address = listener.Addr().String()
	l := &scriptedLeader{t: t, term: 1, attempts: make(chan shardapi.WriteRequest, 100)}
	l.client = New(Options{Cluster: cluster, Shard: cluster.Default(), Log: slog.New(slog.DiscardHandler)})
	t.Cleanup(l.client.Close)
	socket, err := listener.Accept()
	if err == nil {
		l.conn, _, err = link.Accept(socket, nil, func(link.Hello) error { return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(l.conn.Close)
	go l.receive()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			l.beacon(0)
		}
	}()
	return l
}

func (l *scriptedLeader) clock() time.Duration { return l.client.now() + leaderAhead }

func (l *scriptedLeader) beacon(newTerms uint64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.term += newTerms
	l.conn.Send(shardapi.FrameBeacon, shardapi.Beacon{Term: l.term, Serving: true, Readable: true, Healthy: true, Clock: l.clock()}.Append)
}

func (l *scriptedLeader) receive() {
	for kind, payload, err := l.conn.Receive(); err == nil; kind, payload, err = l.conn.Receive() {
		w, _ := shardapi.ParseWriteRequest(payload)
		switch w.Command.Body = nil; {
		case kind != shardapi.FrameWrite:
		case w.Command.Op == shardapi.OpOpenSession:
			l.answer(w, shardapi.OK)
		default:
			l.attempts <- w
		}
	}
}

func (l *scriptedLeader) answer(w shardapi.WriteRequest, code shardapi.Code) {
	l.conn.Send(shardapi.FrameWriteAnswer, shardapi.WriteAnswer{Seq: w.Command.Seq, Term: w.Term, Reply: shardapi.Reply{Code: code}}.Append)
}

// write submits a write, and returns its first attempt and a function that checks its outcome.
func (l *scriptedLeader) write(ctx context.Context) (shardapi.WriteRequest, func(shardapi.Code)) {
	caller := waitingCaller{gone: ctx.Done(), reply: make(chan shardapi.Reply, 1)}
	l.client.Submit(&session.Write{Op: shardapi.OpPut, Ticket: admission.Ticket{Cost: 1}, Caller: caller})
	return <-l.attempts, func(want shardapi.Code) {
		l.t.Helper()
		if got := (<-caller.reply).Code; got != want || len(l.attempts) > 0 {
			l.t.Errorf("the outcome is %d, with %d more attempts; want %d", got, len(l.attempts), want)
		}
	}
}

func TestNewLeaderGetsTheSameCommandAndOldRefusalsAreIgnored(t *testing.T) {
	l := startLeader(t)
	first, outcome := l.write(t.Context())
	l.beacon(1)
	second := <-l.attempts
	if second.Command.Session != first.Command.Session || second.Command.Seq != first.Command.Seq || !second.InDoubt || second.Term != 2 {
		t.Errorf("%+v was sent again as %+v", first, second)
	}
	l.answer(first, shardapi.Refused)
	l.answer(second, shardapi.OK)
	outcome(shardapi.OK)
}

func TestRefusalIsBelievedOnlyWithNoAttemptInDoubt(t *testing.T) {
	for _, code := range []shardapi.Code{shardapi.Refused, shardapi.NoSpace, shardapi.WrongKey} {
		l := startLeader(t)
		attempt, outcome := l.write(t.Context())
		l.answer(attempt, shardapi.Resend)
		l.answer(<-l.attempts, code)
		outcome(code)

		_, outcome = l.write(t.Context())
		l.beacon(1)
		l.answer(<-l.attempts, code)
		outcome(shardapi.Unknown)
	}
}

func TestForgottenSessionIsReplacedUnlessTheWriteIsInDoubt(t *testing.T) {
	l := startLeader(t)
	first, outcome := l.write(t.Context())
	l.answer(first, shardapi.NoSession)
	second := <-l.attempts
	if second.Command.Session == first.Command.Session {
		t.Error("the forgotten session was used again")
	}
	l.answer(second, shardapi.OK)
	outcome(shardapi.OK)

	_, outcome = l.write(t.Context())
	l.beacon(1)
	l.answer(<-l.attempts, shardapi.NoSession)
	outcome(shardapi.Unknown)
}

func TestCanceledWriteIsNotSentAgainAndFallsBelowTheFloor(t *testing.T) {
	l := startLeader(t)
	ctx, cancel := context.WithCancel(t.Context())
	canceled, outcome := l.write(ctx)
	cancel()
	l.beacon(1)
	outcome(shardapi.Unknown)
	if next, _ := l.write(t.Context()); next.Command.Floor <= canceled.Command.Seq {
		t.Errorf("the floor is %d, which still lets write %d run", next.Command.Floor, canceled.Command.Seq)
	}
}

func TestDeadlineIsOnTheLeadersClockAndNeverLate(t *testing.T) {
	l := startLeader(t)
	attempt, _ := l.write(t.Context())
	if latest := l.clock() + longLife; attempt.AppendBy > latest || attempt.AppendBy < leaderAhead-time.Minute {
		t.Errorf("the attempt may be appended until %s, and the limit is %s", attempt.AppendBy, latest)
	}
}

func TestAttemptsOutliveASlowRoundTrip(t *testing.T) {
	const roundTrip = longLife * 3 / 2
	l := startLeader(t)
	late, outcome := l.write(t.Context())
	time.Sleep(roundTrip)
	answeredAt := l.clock()
	l.answer(late, shardapi.Resend)
	second := <-l.attempts
	if life := second.AppendBy - answeredAt; life < roundTrip {
		t.Errorf("the second attempt has %s, so it will be late too", life)
	}
	l.answer(second, shardapi.OK)
	outcome(shardapi.OK)
}
