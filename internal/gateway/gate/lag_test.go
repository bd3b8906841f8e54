package gate

import (
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

func TestRefusalsAreHeldOnlyAfterALag(t *testing.T) {
	var b Brake
	meanHoldAfter := func(d, lag time.Duration) (mean time.Duration) {
		for range d / lagEvery {
			b.lagged(lag)
		}
		for range 1000 {
			mean += b.Hold() / 1000
		}
		return mean
	}
	calm, lagging, later := meanHoldAfter(time.Minute, brakeLag), meanHoldAfter(time.Minute, time.Second), meanHoldAfter(15*time.Second, 0)
	if calm != 0 || lagging < 2*time.Second || lagging > 4*time.Second || later != 0 {
		t.Errorf("refusals were held for %v, then %v, and then %v", calm, lagging, later)
	}
}

func TestSeatsFallWithTheLagAndReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := New(Policy{Level: admission.Bulk, LeastSeats: MostSeats})
		var turns []*Turn
		for range 500 {
			turns = append(turns, <-join(g, "shop", 1))
		}
		for range 10 {
			g.lagged(100 * time.Millisecond)
		}
		for _, turn := range turns {
			turn.Leave(false)
			join(g, "shop", 1)
		}
		if got := g.Stats(); got != (Stats{lowestCeiling, lowestCeiling, 500 - lowestCeiling}) {
			t.Errorf("while the gateway lags: %+v", got)
		}
		for range time.Second / 2 / lagEvery {
			g.lagged(0)
		}
		if got := g.Stats(); got.Seated != 500 {
			t.Errorf("half a second later: %+v", got)
		}
	})
}
