package balance

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// limit gives each gateway a link that carries so many callers. Its strain rises from 0.2 to 1 over the last tenth of them, and varies by chance.
func (s *site) limit(carried ...int) {
	for i, g := range s.gateways {
		g.strain = func(callers int) float64 {
			return min(max(1-8*(1-float64(callers)/float64(carried[i])), 0.2)+0.3*(s.dice.Float64()-0.5), 1)
		}
	}
}

func (s *site) overworked() (count int) {
	for _, g := range s.gateways {
		if g.relief.Strain() >= overworked {
			count++
		}
	}
	return count
}

func TestNodesLeaveOverworkedGatewaysAndStayAway(t *testing.T) {
	const each = 600
	for name, carried := range map[string][]int{
		"one of two":      {400, 1000},
		"three of twenty": append([]int{250, 350, 450}, slices.Repeat([]int{800}, 17)...),
		"six of twelve":   append([]int{300, 350, 400, 500, 550, 580}, slices.Repeat([]int{950}, 6)...),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2) {
				s := newSite(seed, "fewest", slices.Repeat([]int{each}, len(carried))...)
				s.limit(carried...)
				took := roundsJudged * RoundTime
				for s.run(took); s.overworked() > 0 && took < 5*time.Minute; took += time.Second {
					s.run(time.Second)
				}
				needed := 0
				for _, most := range carried {
					needed += max(each-most*9/10, 0)
				}
				first, counts := s.moves, s.counts()
				s.run(time.Minute)
				soon := s.moves - first
				s.run(20 * time.Minute)
				t.Logf("%v and %d moves for %d needed, leaving %v. Then %d in a minute, and %d in twenty more", took, first, needed, counts, soon, s.moves-first-soon)
				if took > 4*time.Minute || first > 2*needed || soon > needed/4 || s.moves-first > 5*needed {
					t.Errorf("with seed %d that is too slow, or too many", seed)
				}
			}
		})
	}
}

func TestNobodyMovesWhenAllGatewaysAreOverworkedOrNoneIs(t *testing.T) {
	for seed := range uint64(10) {
		for _, carried := range [][]int{{50, 70, 90, 95}, {120, 200, 400, 800}} {
			s := newSite(seed, "fewest", 100, 100, 100, 100)
			s.run(time.Minute)
			s.limit(carried...)
			s.run(5 * time.Minute)
			if s.moves > 0 || slices.ContainsFunc(s.gateways, func(g *modelGateway) bool { return g.declines }) {
				t.Errorf("with seed %d and links for %v, %d moved, or a gateway declines", seed, carried, s.moves)
			}
		}
	}
}

// Bursts of fan-out gave such strains among twenty gateways that all kept the promise.
func TestNobodyMovesForStrainsThatWanderOrWhileArrivalsWait(t *testing.T) {
	for seed := range uint64(3) {
		s := newSite(seed, "fewest", slices.Repeat([]int{100}, 20)...)
		for _, g := range s.gateways {
			var level float64
			g.strain = func(int) float64 {
				if s.dice.IntN(5) == 0 {
					level = 0.1 + 0.6*s.dice.Float64()
				}
				return level
			}
		}
		s.run(10 * time.Minute)
		waiting := newSite(seed, "fewest", 100, 100)
		waiting.limit(1, 1000)
		waiting.gateways[seed%2].queued = true
		waiting.run(10 * time.Minute)
		if s.moves > 0 || waiting.moves > 0 {
			t.Errorf("with seed %d, %d moved for wandering strains, and %d while arrivals waited", seed, s.moves, waiting.moves)
		}
	}
}

// Such a gateway's strain does not fall with its load.
func TestAStarvedGatewayKeepsATwentiethAndGetsItsShareBack(t *testing.T) {
	s := newSite(1, "fewest", 400, 400, 400)
	s.limit(1, 2000, 2000)
	s.run(10 * time.Minute)
	if got := s.counts(); got[0] < got[1]/20 || got[0] > got[1]/15 {
		t.Error("while it is starved:", got)
	}
	s.limit(2000, 2000, 2000)
	s.run(firstRest + mostSteps*stepBackEvery + time.Minute)
	if !s.even() || s.gateways[0].declines {
		t.Error("afterwards:", s.counts())
	}
}

// Each step overworks the other gateway.
func TestTwoGatewaysNearTheirLimitsDoNotPassNodesToAndFro(t *testing.T) {
	for seed := range uint64(3) {
		s := newSite(seed, "fewest", 1000, 1000)
		s.limit(1000, 1110)
		s.run(time.Hour)
		first := s.moves
		s.run(time.Hour)
		t.Logf("%d moves in the first hour, and %d in the second", first, s.moves-first)
		if first > 2000 || s.moves-first > 500 {
			t.Errorf("with seed %d those are too many", seed)
		}
	}
}

func TestAnOverworkedGatewayWhoseCallersComeBackStepsOnce(t *testing.T) {
	s := newSite(1, "none", 640, 640)
	s.limit(300, 2000)
	s.run(time.Hour)
	if steps := s.gateways[0].told.Relief; steps != 1 || s.moves > 640/3 {
		t.Errorf("%d steps and %d moves", steps, s.moves)
	}
}

func TestStrainIsTheTimeThatTheLinkOrTheCoresAreFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			linkFull, lagging time.Duration // in a round
			want              float64
		}{{0, 0, 0}, {RoundTime / 4, 0, 0.25}, {RoundTime / 4, RoundTime / 4, 0.5}, {0, RoundTime, 1}} {
			ctx, stop := context.WithCancel(t.Context())
			began := time.Now()
			meter := StartStrainMeter(ctx, func() time.Duration { return min(time.Since(began), c.linkFull) }, func() time.Duration {
				if time.Since(began) <= c.lagging {
					return 2 * shortOfCores
				}
				return 0
			})
			time.Sleep(RoundTime)
			synctest.Wait()
			first := meter.Read()
			time.Sleep(RoundTime)
			if second := meter.Read(); first != c.want || second != 0 {
				t.Errorf("%+v gave %v, and then %v", c, first, second)
			}
			stop()
			time.Sleep(lookEvery)
		}
	})
}
