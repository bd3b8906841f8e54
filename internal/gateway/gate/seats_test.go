package gate

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// besideSlowNamespaces returns an error if a quiet namespace is refused while others each make three slow requests a second.
func besideSlowNamespaces(t *testing.T, slow int) (err error) {
	synctest.Test(t, func(*testing.T) {
		lenient := policy
		lenient.LeastSeats, lenient.MostOverdue = 8, 128
		g := New(lenient)
		var all sync.WaitGroup
		defer all.Wait()
		for i := range 90 * slow {
			all.Go(func() {
				time.Sleep(time.Duration(i) * time.Second / time.Duration(3*slow))
				turn := <-join(g, fmt.Sprint("slow", i%slow), 1)
				time.Sleep(10 * time.Second)
				turn.Leave(false)
			})
		}
		time.Sleep(5 * time.Second)
		for range 50 {
			time.Sleep(500 * time.Millisecond)
			turn := <-join(g, "quiet", 2)
			if turn.Leave(false); turn == nil {
				err = fmt.Errorf("a quiet namespace was refused beside %d slow ones", slow)
			}
		}
	})
	return err
}

func TestSlowRequestsOfSeveralNamespacesLeaveSeatsForOthers(t *testing.T) {
	for _, slow := range []int{6, 10, 60} {
		if err := besideSlowNamespaces(t, slow); err != nil {
			t.Error(err)
		}
	}
}
