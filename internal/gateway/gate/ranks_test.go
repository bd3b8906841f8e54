package gate

import (
	"testing"
	"testing/synctest"
	"time"
)

// play joins requests to a gate whose apiserver takes 10 ms over each, however many it has. It returns how long each waited, or -1 if it was refused.
func play(g *Ranked, rank int, flow uint64, requests int) []time.Duration {
	waits, began := make([]time.Duration, requests), time.Now()
	for i := range waits {
		g.Join(rank, flow, func(turn *Turn) {
			waits[i] = time.Since(began)
			if turn == nil {
				waits[i] = -1
			}
			time.AfterFunc(10*time.Millisecond, func() { turn.Leave(false) }) // which leaves the seats as they are
		})
	}
	return waits
}

func TestARankPassesLaterOnesAndStarvesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewRanked(Policy{LeastSeats: 5, Patience: 20 * time.Second}) // 1,000 requests a second
		backlog := play(g, 3, 1, 5000)
		time.Sleep(time.Second)
		otherFlow, first := play(g, 3, 2, 1), play(g, 0, 1, 2000)
		time.Sleep(time.Minute)
		synctest.Wait()
		if last := first[len(first)-1]; last > 2200*time.Millisecond {
			t.Errorf("2 s of the first rank's work took %v", last)
		}
		if otherFlow[0] > 200*time.Millisecond {
			t.Errorf("a quiet flow of the last rank waited %v", otherFlow[0])
		}
		if last := backlog[len(backlog)-1]; last < 0 || last > 7500*time.Millisecond {
			t.Errorf("7 s of work ended after %v", last)
		}
	})
}

func TestARankedGateRefusesOnlyWhatOutwaitsItsPatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := NewRanked(Policy{LeastSeats: 5, Patience: 2 * time.Second})
		waits := play(g, 1, 1, 5000)
		time.Sleep(3 * time.Second)
		synctest.Wait()
		for i, wait := range waits {
			if i < 1800 && wait < 0 || i > 2400 && wait >= 0 {
				t.Fatalf("request %d waited %v", i, wait)
			}
		}
		if s := g.Stats(); s.Waiting+s.Seated != 0 {
			t.Errorf("the gate is left with %+v", s)
		}
	})
}
