package greeting

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestHandshakesThatHaveBegunComeFirstAndThenTheNewest(t *testing.T) {
	for wait, want := range map[time.Duration][]int{0: {2, 4, 6, 5, 1}, overdueAfter: {2, 4, 1, 6, 5}} {
		synctest.Test(t, func(t *testing.T) {
			p := &Places{free: 1}
			first := &Greeting{places: p}
			if err := first.enter(); err != nil {
				t.Fatal(err)
			}
			impatient, giveUp := context.WithCancel(t.Context())
			var order []int
			for i, g := range []*Greeting{{}, {}, {begun: true}, {over: impatient.Done()}, {begun: true}, {}, {}} {
				go func() {
					g.places, g.since = p, time.Now()
					if g.enter() == nil {
						order = append(order, i)
					}
					g.Leave()
				}()
				synctest.Wait()
			}
			giveUp()
			p.DropOldest()
			synctest.Wait()
			time.Sleep(wait)
			first.Leave()
			synctest.Wait()
			if !slices.Equal(order, want) || p.free != 1 {
				t.Errorf("they came in the order %v, and left %d places", order, p.free)
			}
		})
	}
}
