package gate

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// A hang is 30 s in which a webhook holds each request of some namespaces for 10 s.
type hang struct {
	namespaces, perSecond int
	// The quiet namespace writes twice a second from quietFrom on. Its first request takes as long as stall.
	quietFrom, stall time.Duration
}

// refusal returns an error if the quiet namespace is refused after the first five seconds, and the time of the last refusal.
func (h hang) refusal(t *testing.T) (last time.Duration, err error) {
	synctest.Test(t, func(*testing.T) {
		lenient := policy
		lenient.LeastSeats, lenient.MostOverdue = 8, 128
		g, began := New(lenient), time.Now()
		var all sync.WaitGroup
		defer all.Wait()
		for i := range 30 * h.perSecond {
			all.Go(func() {
				time.Sleep(time.Duration(i) * time.Second / time.Duration(h.perSecond))
				turn := <-join(g, fmt.Sprint("slow", i%h.namespaces), 1)
				time.Sleep(10 * time.Second)
				turn.Leave(false)
			})
		}
		time.Sleep(h.quietFrom)
		for takes := h.stall; time.Since(began) < 30*time.Second; takes = 0 {
			time.Sleep(500 * time.Millisecond)
			turn := <-join(g, "quiet", 2)
			time.Sleep(takes)
			if turn.Leave(true); turn == nil && time.Since(began) > 5*time.Second {
				last = time.Since(began)
				err = fmt.Errorf("%+v: a quiet namespace was refused after %v", h, last)
			}
		}
	})
	return last, err
}

func TestSlowRequestsOfSeveralNamespacesLeaveSeatsForOthers(t *testing.T) {
	for _, h := range []hang{
		{6, 18, 5 * time.Second, 0},
		{10, 30, 5 * time.Second, 0},
		{60, 180, 5 * time.Second, 0},
		{40, 120, 5 * time.Second, 1200 * time.Millisecond},
		{1000, 50, 0, 0},
	} {
		if _, err := h.refusal(t); err != nil {
			t.Error(err)
		}
	}
}

func TestANamespaceThatFirstWritesDuringAWideHangGetsASeat(t *testing.T) {
	last, err := hang{1000, 50, 5 * time.Second, 0}.refusal(t)
	if last > 10*time.Second {
		t.Errorf("that is worse than the known bug, which ends with the first hung request: %v", err)
	}
	knownbug.Shows(t, "a hung webhook for very many namespaces", err)
}
