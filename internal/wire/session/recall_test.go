package session

import (
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A recallScene is a Writer with its leader and one client, who answers when the test says so.
type recallScene struct {
	recordingConn
	w     *Writer
	now   time.Duration
	holds []shardapi.Hold

	seen     presence.Sighting
	probedAt time.Duration
	then     func(bool)
}

func newRecallScene(clientTrip time.Duration) *recallScene {
	s := &recallScene{now: time.Minute}
	s.w = NewWriter(Options{Heard: func(line presence.Line, open bool) { s.w.Heard(line, open, s.now) }}, s.now)
	s.w.session, s.w.usedAt, s.seen.RoundTrip = 1, s.now, clientTrip
	s.w.Follow(Leader{Conn: s, Term: 1, Clock: new(PeerClock)}, s.now, quorumGrace)
	return s
}

func (s *recallScene) Queue(kind link.Kind, payload func([]byte) []byte) {
	if s.recordingConn.Queue(kind, payload); kind == shardapi.FrameHold {
		hold, _ := shardapi.ParseHold(payload(nil))
		s.holds = append(s.holds, hold)
	}
}

func (s *recallScene) Seen() presence.Sighting   { return s.seen }
func (*recallScene) Probe()                      {}
func (s *recallScene) AwaitSeen(then func(bool)) { s.probedAt, s.then = s.now, then }

func (s *recallScene) submit() { s.w.Submit(aPut(patientCaller{presence.Tie{Line: s}}), nil, s.now) }

func (s *recallScene) pass(d time.Duration) {
	for end := s.now + d; s.now < end; s.w.Tick(s.now) {
		s.now += time.Millisecond
	}
}

func (s *recallScene) clientAnswers() {
	s.seen = s.seen.Next(time.Time{}.Add(s.probedAt), s.now-s.probedAt)
	s.then(true)
}

func (s *recallScene) released() bool { return s.holds[len(s.holds)-1].For == 0 }

func TestAWriteThatWaitsForItsClientHoldsReads(t *testing.T) {
	const trip = 100 * time.Millisecond
	s := newRecallScene(trip)
	s.submit()
	s.pass(trip / 2)
	s.w.Recalled(s, 7, s.now)
	if s.pass(trip / 2); s.released() || len(s.attempts) > 0 {
		t.Fatalf("before the client answered there were holds %v and %d attempts", s.holds, len(s.attempts))
	}
	if s.clientAnswers(); !s.released() || len(s.attempts) != 1 || s.last().Stamp != 0 {
		t.Fatalf("then there were holds %v and attempts %+v", s.holds, s.attempts)
	}
	if s.submit(); len(s.attempts) != 1 {
		t.Fatal("a write followed the read on an answer to a probe from before it")
	}
	s.pass(trip)
	if s.clientAnswers(); len(s.attempts) != 2 || s.last().Stamp != 7 {
		t.Errorf("after a new answer there were attempts %+v", s.attempts)
	}
}

func TestAStalledClientHoldsReadsOnceAndItsWriteIsRefusedInTime(t *testing.T) {
	s := newRecallScene(0)
	s.submit()
	s.w.Recalled(s, 1, s.now)
	if s.pass(leastPatience); !s.released() {
		t.Fatal("the first read is still held")
	}
	if s.w.Recalled(s, 2, s.now); !s.released() {
		t.Fatal("the second read is held too")
	}
	if s.pass(MaxWait); len(s.w.ended) != 1 || s.w.ended[0].Reply.Code != shardapi.Refused || s.w.HasWork() {
		t.Errorf("the write ended as %+v", s.w.ended)
	}
}

func TestAWriteThatIsOvertakenOrMovedAsksItsClientAgain(t *testing.T) {
	for name, event := range map[string]func(*recallScene){
		"overtaken": func(s *recallScene) {
			reply := shardapi.Reply{Code: shardapi.Overtaken, Body: shardapi.Stamp(7).Append(nil)}
			s.w.Answered(s, shardapi.WriteAnswer{Seq: s.last().Command.Seq, Term: 1, Reply: reply}, s.now)
		},
		"a new term": func(s *recallScene) { s.w.Follow(Leader{Conn: s, Term: 2, Clock: new(PeerClock)}, s.now, quorumGrace) },
	} {
		s := newRecallScene(0)
		s.submit()
		s.clientAnswers()
		s.pass(time.Millisecond)
		event(s)
		if s.pass(2 * sweepEvery); len(s.attempts) != 1 {
			t.Fatalf("%s: it was sent again on the old answer", name)
		}
		if s.clientAnswers(); len(s.attempts) != 2 {
			t.Errorf("%s: it was not sent again", name)
		}
	}
}

func TestAWriteThatIsSubmittedAgainHasOnlyTheRestOfItsTime(t *testing.T) {
	s := newRecallScene(0)
	write := aPut(patientCaller{})
	write.Began = s.w.options.Epoch.Add(s.now - MaxWait + time.Second)
	if s.w.Submit(write, nil, s.now); write.progress.answerBy != s.now+time.Second {
		t.Errorf("it may wait for %v, not for a second", write.progress.answerBy-s.now)
	}
}

func TestANearClientThatPausesHoldsReadsOnlyBriefly(t *testing.T) {
	s := newRecallScene(time.Millisecond)
	s.seen.TripBefore = time.Millisecond
	s.submit()
	s.w.Recalled(s, 1, s.now)
	if s.pass(2 * time.Millisecond); s.released() {
		t.Fatal("the read was not held for two of its round trips")
	}
	if s.pass(5 * time.Millisecond); !s.released() {
		t.Error("the read is still held after seven")
	}
}

func TestAWriteThatAStripeHasTurnedAwayHoldsNoReadsForItsSilentClient(t *testing.T) {
	s := newRecallScene(0)
	d := NewDocket(func() time.Time { return time.Time{}.Add(s.now) })
	s.w.options.Docket, s.w.options.Permitted = d, func() {}
	d.follow(Leader{Conn: s, Term: 1})
	s.submit()
	d.Permitted(s, shardapi.Permit{Term: 1, Stamp: 1})
	s.pass(time.Millisecond)
	s.clientAnswers()
	s.pass(time.Millisecond)
	byAGet := shardapi.Reply{Code: shardapi.Overtaken, Body: shardapi.Overtaking{Stamp: 7, ByKey: true}.Append(nil)}
	s.w.Answered(s, shardapi.WriteAnswer{Seq: s.last().Command.Seq, Term: 1, Reply: byAGet}, s.now)

	d.Permitted(s, shardapi.Permit{Term: 1, Stamp: 2})
	if s.pass(4 * leastPatience); d.account.Released != 2 {
		t.Errorf("the read is still held: %+v", d.account)
	}
}

func TestARouterSaysWhenListsKeepOvertakingAWrite(t *testing.T) {
	for size, want := range map[int]int{100: mostOvertakings, shardapi.LargeWrite: 1} {
		s := newRecallScene(0)
		write := aPut(patientCaller{presence.Tie{Line: s}})
		write.Body = make([]byte, size)
		s.w.Submit(write, nil, s.now)
		overtakings := 0
		for ; overtakings <= mostOvertakings && !s.holds[len(s.holds)-1].Starving; overtakings++ {
			s.clientAnswers()
			s.pass(time.Millisecond)
			stamp := shardapi.Stamp(s.now)
			s.w.Answered(s, shardapi.WriteAnswer{Seq: s.last().Command.Seq, Term: 1, Reply: shardapi.Reply{Code: shardapi.Overtaken, Body: stamp.Append(nil)}}, s.now)
			s.w.Recalled(s, stamp+1, s.now)
		}
		if overtakings != want {
			t.Errorf("a write of %d bytes starved after %d overtakings, want %d", size, overtakings, want)
		}
		s.pass(leastStarving)
		if s.w.Recalled(s, shardapi.Stamp(s.now), s.now); s.holds[len(s.holds)-1].Starving {
			t.Error("it still says so")
		}
	}
}
