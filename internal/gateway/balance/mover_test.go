package balance

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// A site is gateways behind a load balancer, on a simulated clock. Each gateway has its rounds at a moment of its own, and so reads loads that are up to a round old.
type site struct {
	dice     *rand.Rand
	now      time.Time
	gateways []*modelGateway
	// choose is the load balancer, for a caller that has left the given gateway.
	choose    func(from int) int
	returning []returning
	moves     int
}

type modelGateway struct {
	Mover
	relief Relief
	// strain is nil for a gateway that never has any.
	strain           func(callers int) float64
	queued, declines bool
	callers          []Caller
	fits             int
	told             Load
	phase            time.Duration
}

type returning struct {
	account uint64
	from    int
	at      time.Time
}

const step = 100 * time.Millisecond

// newSite gives each gateway so many callers, of which half share one account.
func newSite(seed uint64, balancer string, callers ...int) *site {
	s := &site{dice: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0)}
	for _, count := range callers {
		g := &modelGateway{fits: 1e6, phase: time.Duration(s.dice.IntN(int(RoundTime/step))) * step}
		for i := range count {
			g.callers = append(g.callers, Caller{Account: s.dice.Uint64() * uint64(i%2), Watching: true})
		}
		g.told, s.gateways = Load{Connections: count, Fits: g.fits}, append(s.gateways, g)
	}
	s.choose = map[string]func(int) int{
		"fewest": func(int) int { return s.fewest() },
		"random": func(int) int { return s.dice.IntN(len(s.gateways)) },
		"none":   func(from int) int { return from },
	}[balancer]
	return s
}

func (s *site) counts() (counts []int) {
	for _, g := range s.gateways {
		counts = append(counts, len(g.callers))
	}
	return counts
}

// fewest returns the emptiest gateway that does not decline.
func (s *site) fewest() int {
	counts := s.counts()
	for i, g := range s.gateways {
		if g.declines {
			counts[i] = math.MaxInt
		}
	}
	return slices.Index(counts, slices.Min(counts))
}

func (s *site) even() bool { return 5*slices.Min(s.counts()) >= 4*slices.Max(s.counts()) }

func (s *site) run(long time.Duration) {
	for range long / step {
		s.now = s.now.Add(step)
		s.returning = slices.DeleteFunc(s.returning, func(r returning) bool {
			if r.at.After(s.now) {
				return false
			}
			g := s.gateways[s.choose(r.from)]
			g.callers = append(g.callers, Caller{Account: r.account, Since: s.now, Watching: true})
			return true
		})
		for i, g := range s.gateways {
			if s.now.Sub(time.Unix(0, 0))%RoundTime == g.phase {
				s.round(i)
			}
		}
	}
}

func (s *site) round(at int) {
	g := s.gateways[at]
	if g.strain != nil {
		g.relief.Note(g.strain(len(g.callers)), g.queued)
	}
	g.told = g.relief.Describe(s.now, Load{Connections: len(g.callers), Fits: g.fits})
	var others []Load
	for _, other := range s.gateways {
		if other != g {
			others = append(others, other.told)
		}
	}
	s.dice.Shuffle(len(g.callers), func(a, b int) { g.callers[a], g.callers[b] = g.callers[b], g.callers[a] })
	for _, i := range slices.Backward(g.Round(s.now, g.callers, g.told, others)) {
		s.returning = append(s.returning, returning{g.callers[i].Account, at, s.now.Add(step + time.Duration(s.dice.Int64N(int64(time.Second))))})
		g.callers = slices.Delete(g.callers, i, i+1)
		s.moves++
	}
	g.relief.Round(s.now, g.told, others)
	g.declines = Declines(g.relief.Describe(s.now, g.told), others)
}

func TestARestartedGatewayHasItsShareWithinAMinute(t *testing.T) {
	for _, c := range []struct {
		balancer       string
		gateways, each int
		mostMoves      float64 // for each that is needed
	}{
		{"fewest", 2, 40, 1.3}, {"fewest", 2, 2000, 1.3}, {"fewest", 3, 3000, 1.3}, {"fewest", 12, 5000, 1.3},
		{"random", 2, 2000, 2.4},
	} {
		t.Run(fmt.Sprint(c.balancer, c.gateways, "x", c.each), func(t *testing.T) {
			var slowest time.Duration
			var most float64
			for seed := range uint64(3) {
				s := newSite(seed, c.balancer, append(slices.Repeat([]int{c.each}, c.gateways-1), 0)...)
				var took time.Duration
				for ; !s.even() && took <= time.Minute; took += time.Second {
					s.run(time.Second)
				}
				s.run(time.Minute)
				settled, needed := s.moves, float64(c.each*(c.gateways-1)/c.gateways)
				s.run(20 * time.Second)
				if took > time.Minute || !s.even() || s.moves > settled || float64(s.moves) > c.mostMoves*needed {
					t.Errorf("seed %d took %v and %d moves, %d of them late, and ended with %v", seed, took, s.moves, s.moves-settled, s.counts())
				}
				slowest, most = max(slowest, took), max(most, float64(s.moves)/needed)
			}
			t.Logf("at most %v, and %.2f moves for each that was needed", slowest, most)
		})
	}
}

// Each gateway knows its own load sooner than the others', so a crowd that comes evenly makes each look the fullest to itself.
func TestACrowdThatComesEvenlyMovesNobody(t *testing.T) {
	for seed := range uint64(10) {
		for _, takes := range []time.Duration{time.Second, 10 * time.Second} {
			s := newSite(seed, "fewest", 400, 400, 400)
			s.run(10 * time.Second)
			for i := range 1200 {
				s.returning = append(s.returning, returning{account: s.dice.Uint64(), at: s.now.Add(takes * time.Duration(i) / 1200)})
			}
			s.run(time.Minute)
			if s.moves > 0 {
				t.Errorf("with seed %d, %d were moved for a crowd that came over %v", seed, s.moves, takes)
			}
		}
	}
}

func TestCallersThatComeStraightBackAreSeldomSentAway(t *testing.T) {
	s := newSite(1, "none", 640, 0)
	s.run(time.Hour)
	inAnHour := s.moves
	s.run(time.Hour)
	t.Logf("%d moves in the first hour, and %d in the second", inAnHour, s.moves-inAnHour)
	if inAnHour > 640/3 || s.moves-inAnHour > 640/20 {
		t.Error("those are too many")
	}
}

// Callers then do go to other gateways, but never to the one that lacks them.
func TestAGatewayThatTheLoadBalancerLacksDoesNotKeepCallersGoingRound(t *testing.T) {
	const each = 640
	s := newSite(1, "none", each, each, each, 0)
	s.choose = func(int) int { return s.dice.IntN(3) }
	s.run(time.Hour)
	t.Log(s.moves, "moves")
	if s.moves > 3*each*3/2 {
		t.Error("those are too many")
	}
}

func TestAGatewayThatTheLoadBalancerAddsLateStillGetsItsShare(t *testing.T) {
	s := newSite(1, "fewest", 2000, 0)
	fewest := s.choose
	s.choose = func(int) int { return 0 }
	s.run(20 * time.Second)
	s.choose = fewest
	s.run(time.Minute)
	if !s.even() {
		t.Error(s.counts())
	}
}

func TestASmallGatewayKeepsOnlyWhatFits(t *testing.T) {
	s := newSite(1, "random", 1000, 1000, 1000)
	s.gateways[0].fits = 400
	s.run(2 * time.Minute)
	if got := s.counts(); got[0] > 440 || got[0] < 360 {
		t.Error(got)
	}
}

func TestNobodyIsSentToABusyGateway(t *testing.T) {
	own, other := Load{Connections: 100, Fits: 1000}, Load{Fits: 1000}
	calm, _ := excess(own, []Load{other}, 0)
	other.Busy = true
	if busy, _ := excess(own, []Load{other}, 0); calm == 0 || busy != 0 {
		t.Errorf("%d are sent to a calm one, and %d to a busy one", calm, busy)
	}
}

// Gateways that are all too full must neither pass callers round, nor all ask their load balancer for no more.
func TestFullGatewaysStayAsTheyAre(t *testing.T) {
	small, large := Load{Connections: 120, Fits: 100}, Load{Connections: 360, Fits: 300}
	if count, even := excess(small, []Load{large}, 0); count > 0 || !even || HaveRoom(small, []Load{large}) || HaveRoom(small, nil) {
		t.Error(count, even)
	}
	if large.Connections = 280; !HaveRoom(small, []Load{large}) {
		t.Error("room for the excess is overlooked")
	}
}
