package greeting

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"sync"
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

func TestWaitingHandshakesAreDroppedOnlyWhileMostAreSpare(t *testing.T) {
	for _, c := range []struct {
		name             string
		finished, unused int
		dropped          bool
	}{{"nodes with many watches", 1000, 900, true}, {"different clients", 1000, 300, false}, {"a few checks", 10, 10, false}} {
		synctest.Test(t, func(t *testing.T) {
			p := NewPlaces(1)
			for i := range c.finished {
				p.Finished()
				if i*c.unused/c.finished < (i+1)*c.unused/c.finished {
					p.Spare()
				}
			}
			first := p.Greet(nil)
			if first.enter() != nil {
				t.Fatal("a free place was refused")
			}
			wait := func() chan error {
				result := make(chan error, 1)
				go func() {
					g := p.Greet(nil)
					result <- g.enter()
					g.Leave()
				}()
				synctest.Wait()
				return result
			}
			old := wait()
			time.Sleep(sparePatience)
			recent := wait()
			first.Leave()
			if oldErr, recentErr := <-old, <-recent; (oldErr != nil) != c.dropped || recentErr != nil {
				t.Errorf("after %s, an old handshake ends with %v, and a new one with %v", c.name, oldErr, recentErr)
			}
		})
	}
}

func TestOnOneCoreACrowdWaitsForPlacesAndNotForTheCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const crowd = 100
	p, mostWaiting := NewPlaces(1), 0
	var all sync.WaitGroup
	for range crowd {
		all.Go(func() {
			g := p.Greet(nil)
			defer g.Leave()
			_, _ = g.Read(strings.NewReader("hello"), make([]byte, 5))
			p.mu.Lock()
			defer p.mu.Unlock()
			mostWaiting = max(mostWaiting, p.fresh.Len())
		})
	}
	all.Wait()
	if mostWaiting < crowd/4 {
		t.Errorf("at most %d of %d handshakes waited for a place", mostWaiting, crowd)
	}
}

// Taking the newest alone would need nearly all 10,000 handshakes.
func TestEachNodeOfACrowdSoonGetsOneOfItsHandshakes(t *testing.T) {
	const nodes, dials = 200, 50
	synctest.Test(t, func(t *testing.T) {
		p := NewPlaces(1)
		first := p.Greet(nil)
		if first.enter() != nil {
			t.Fatal("a free place was refused")
		}
		connected, made, needed := map[int]bool{}, 0, 0
		for i := range nodes * dials {
			go func() {
				g := p.Greet(nil)
				defer g.Leave()
				if g.enter() == nil {
					made++
					if !connected[i/dials] {
						connected[i/dials], needed = true, made
					}
				}
			}()
			synctest.Wait()
		}
		if waiting := p.Waiting(); waiting != nodes*dials {
			t.Errorf("%d wait", waiting)
		}
		first.Leave()
		synctest.Wait()
		if len(connected) != nodes || needed > 3*nodes || made != nodes*dials {
			t.Errorf("%d nodes were connected after %d of %d handshakes", len(connected), needed, made)
		}
	})
}
