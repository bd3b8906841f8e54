package shardclient

import (
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A scene is a lookout and three replicas, of which the first leads, on a clock of milliseconds.
type scene struct {
	lookout
	replicas []*replica
	now      time.Duration
	writing  bool
	slack    time.Duration
	delay    func(id uint64) time.Duration // of a frame, one way
	deafAt   time.Duration                 // if set, nothing that the router sends from then on reaches the leader
	runs     func() bool                   // whether one of the router's goroutines has a core just now
	opens    func() bool                   // whether a knock is answered, if it is set
	cut      shardapi.Unreached            // at the last look
	inFlight [4][]frame                    // by replica, to the router
}

type frame struct {
	at      time.Duration
	present bool
	silent  time.Duration // as in a beacon
}

func newScene(writing bool) *scene {
	s := &scene{writing: writing, delay: func(uint64) time.Duration { return 0 }, runs: func() bool { return true }}
	for id := range uint64(3) {
		s.replicas = append(s.replicas, &replica{id: id + 1, contact: contact{conn: &link.Conn{}, beacon: shardapi.Beacon{Serving: id == 0}}})
	}
	return s
}

// play returns the first complaint within a span, and how long that took.
func (s *scene) play(span time.Duration) (shardapi.Unreached, time.Duration) {
	tick := idleTick
	if s.writing {
		tick = busyTick
	}
	for began, tickAt := s.now, s.now; s.now < began+span; s.now += time.Millisecond {
		for _, r := range s.replicas {
			queue := &s.inFlight[r.id]
			if (s.now+time.Duration(r.id)*70*time.Millisecond)%(250*time.Millisecond) == 0 || r.id == 1 && s.writing && s.silence(r.id) == 0 {
				*queue = append(*queue, frame{at: s.now + s.delay(r.id), silent: s.silence(r.id)})
			}
			for runs := s.runs(); runs && len(*queue) > 0 && (*queue)[0].at <= s.now; *queue = (*queue)[1:] {
				if k, f := &r.contact, (*queue)[0]; f.present {
					k.hearPresent(s.slack, s.now)
				} else {
					k.hear(k.conn, shardapi.Beacon{Serving: k.beacon.Serving, SilentFor: f.silent}, s.now)
				}
			}
		}
		if s.now < tickAt || !s.runs() {
			continue
		}
		tickAt = s.now + tick
		call, unreached := s.look(s.replicas, s.writing, s.now)
		var knock shardapi.Unreached
		knock, s.cut = s.knock(s.replicas, call != 0, s.now)
		for i := 0; i < knocksAtOnce && knock.Has(1) && s.opens != nil; i++ {
			s.replicas[0].knocks.answered = s.opens() || s.replicas[0].knocks.answered
		}
		if unreached != 0 {
			return unreached, s.now - began
		}
		for _, r := range s.replicas {
			if call.Has(r.id) && s.silence(r.id) == 0 {
				s.inFlight[r.id] = append(s.inFlight[r.id], frame{at: s.now + s.delay(r.id) + s.delay(r.id), present: true})
			}
		}
	}
	return 0, span
}

func (s *scene) silence(id uint64) time.Duration {
	if id != 1 || s.deafAt == 0 {
		return 0
	}
	return s.now - s.deafAt
}

// holdUntil keeps back what the leader sends until a time.
func (s *scene) holdUntil(end time.Duration) {
	s.delay = func(id uint64) time.Duration {
		if id != 1 {
			return 0
		}
		return max(end-s.now, 0)
	}
}

func TestACutIsReportedAsSoonEachTime(t *testing.T) {
	for writing, within := range map[bool]time.Duration{true: 350 * time.Millisecond, false: 1500 * time.Millisecond} {
		s := newScene(writing)
		for range 5 {
			s.holdUntil(s.now + 2*time.Second)
			if unreached, took := s.play(2 * time.Second); unreached != 1<<1 || took > within {
				t.Errorf("writing %v: the complaint is of %b, after %v", writing, unreached, took)
			}
			for end := s.now + 5*time.Second; s.now < end; {
				s.play(end - s.now)
			}
		}
	}
}

func TestTheFirstComplaintTellsACutFromLostPackets(t *testing.T) {
	const stalls = 300
	for _, c := range []struct {
		loss        float64 // of a knock or its answer
		least, most int
	}{{1, stalls, stalls}, {0.2, 0, 1}, {0, 0, 0}} {
		s, cuts := newScene(true), 0
		s.opens = func() bool { return rand.Float64() >= c.loss }
		for range stalls {
			s.holdUntil(s.now + 600*time.Millisecond)
			if unreached, took := s.play(time.Second); unreached != 1<<1 || took > 350*time.Millisecond {
				t.Fatalf("the complaint is of %b, after %v", unreached, took)
			}
			if s.cut.Has(1) {
				cuts++
			}
			for end := s.now + time.Second; s.now < end; {
				s.play(end - s.now)
			}
		}
		if cuts < c.least || cuts > c.most {
			t.Errorf("with a loss of %v, %d stalls of %d were taken for cuts", c.loss, cuts, stalls)
		}
	}
}

func TestACutThatPassesBeaconsIsReportedAsSoon(t *testing.T) {
	for phase := time.Duration(0); phase < 250*time.Millisecond; phase += 10 * time.Millisecond {
		s := newScene(true)
		s.play(time.Second + phase)
		s.deafAt = s.now
		if unreached, took := s.play(2 * time.Second); unreached != 1<<1 || took > 350*time.Millisecond {
			t.Errorf("the complaint is of %b, after %v", unreached, took)
		}
	}
}

// TCP waits 200 ms before it sends a lost packet again, and twice as long each further time.
func TestAStallIsNoCutWhilePacketsToEveryFollowerAreLostToo(t *testing.T) {
	for lossy, want := range []shardapi.Unreached{1 << 1, 1 << 1, 0} {
		s := newScene(true)
		s.play(time.Second)
		for _, r := range s.replicas[1 : 1+lossy] {
			r.contact.attendance.countResent(1, s.now)
		}
		s.deafAt = s.now
		if unreached, _ := s.play(3 * time.Second); unreached != want {
			t.Errorf("with loss to %d followers, the complaint is of %b", lossy, unreached)
		}
		if unreached, _ := s.play(lossyFor); unreached != 1<<1 {
			t.Errorf("long after the loss, the complaint is of %b", unreached)
		}
	}
}

// Its beacons say that nothing comes, until the first write has arrived and they have come back.
func TestALeaderThatAloneIsFarIsNoCut(t *testing.T) {
	const oneWay = 400 * time.Millisecond
	s := newScene(false)
	s.delay = func(id uint64) time.Duration { return map[uint64]time.Duration{1: oneWay}[id] }
	s.play(3 * time.Second)
	s.writing, s.deafAt = true, s.now-time.Second
	first, _ := s.play(oneWay)
	s.deafAt = 0
	if then, _ := s.play(time.Second); first|then != 0 {
		t.Errorf("it complains of %b", first|then)
	}
}

func TestAReplicaThatCannotBeDialedIsReported(t *testing.T) {
	s := newScene(true)
	s.replicas[1].contact = contact{}
	if unreached, took := s.play(time.Second); unreached != 1<<2 || took > 350*time.Millisecond {
		t.Errorf("the complaint is of %b, after %v", unreached, took)
	}
}

func TestASlowNetworkIsNoCut(t *testing.T) {
	for seed := range uint64(20) {
		s, dice := newScene(seed%2 == 0), rand.New(rand.NewPCG(seed, 0))
		for least := time.Duration(0); least < 2*time.Second; least += time.Duration(dice.IntN(700)) * time.Millisecond {
			s.delay = func(uint64) time.Duration { return least + time.Duration(dice.Int64N(int64(least)+1)) }
			if unreached, _ := s.play(10 * time.Second); unreached != 0 {
				t.Fatalf("seed %d: with delays of %v and more, it complains of %b", seed, least, unreached)
			}
		}
	}
}

// Each of the router's goroutines gets a core for a moment, every 0.2 to 0.6 s.
func TestAStarvedRouterDoesNotComplain(t *testing.T) {
	for seed := range uint64(20) {
		s, dice := newScene(seed%2 == 0), rand.New(rand.NewPCG(seed, 0))
		var turnAt [4]time.Duration
		var asked time.Duration
		goroutine := 0
		s.runs = func() bool {
			if goroutine++; asked != s.now {
				goroutine, asked = 0, s.now
			}
			if s.now < turnAt[goroutine%4] {
				return false
			}
			turnAt[goroutine%4] = s.now + time.Duration(200+dice.IntN(400))*time.Millisecond
			return true
		}
		if unreached, _ := s.play(time.Minute); unreached != 0 {
			t.Fatalf("seed %d: at %v it complains of %b", seed, s.now, unreached)
		}
	}
}

func TestALeaderMayStallForAsLongAsItsFollowersWouldWait(t *testing.T) {
	s := newScene(true)
	s.slack = time.Second
	s.holdUntil(1200 * time.Millisecond)
	if unreached, took := s.play(3 * time.Second); unreached != 0 {
		t.Errorf("it complains after %v", took)
	}
	s.holdUntil(time.Hour)
	if unreached, _ := s.play(1400 * time.Millisecond); unreached != 1<<1 {
		t.Errorf("the complaint is of %b", unreached)
	}
}
