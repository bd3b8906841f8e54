package front

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
)

func TestHandshakesThatHaveBegunComeFirstAndThenTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &places{free: 1}
		first := &greeting{places: p}
		if err := first.enter(); err != nil {
			t.Fatal(err)
		}
		impatient, giveUp := context.WithCancel(t.Context())
		var order []int
		for i, g := range []*greeting{{}, {}, {begun: true}, {over: impatient.Done()}, {begun: true}, {}} {
			go func() {
				g.places = p
				if g.enter() == nil {
					order = append(order, i)
				}
				g.leave()
			}()
			synctest.Wait()
		}
		giveUp()
		p.dropOldest()
		synctest.Wait()
		first.leave()
		synctest.Wait()
		if !slices.Equal(order, []int{2, 4, 5, 1}) || p.free != 1 {
			t.Errorf("they came in the order %v, and left %d places", order, p.free)
		}
	})
}
