package gateway

import (
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"
)

// starve makes every goroutine of the process wait most of a second for each turn. So its test cannot be parallel.
func starve(d time.Duration) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var all sync.WaitGroup
	end := time.Now().Add(d)
	for range 40 { // each runs for 10 to 20 ms in a row
		all.Go(func() {
			for time.Now().Before(end) {
			}
		})
	}
	all.Wait()
}

func TestAStarvedGatewayBlamesNoAPIServer(t *testing.T) {
	fed := make(chan struct{})
	r := newRig(t)
	a := r.apiserver(func(http.ResponseWriter, *http.Request) { <-fed })
	node := r.start(a).node()
	framed, handled := make(chan answer), make(chan answer)
	go func() { framed <- node.call("PUT", leasePath, "a") }()
	go func() { handled <- node.call("PUT", leasePath, "a", "Unusual: header") }()
	eventually(t, "the renewals to arrive", func() bool { return a.served.Load() == 2 })
	a.frozen.Lock() // or the scheduler's luck could let an answer through
	starve(7 * time.Second)
	a.frozen.Unlock()
	close(fed)
	t.Run("Framed", func(t *testing.T) { (<-framed).want(t, 200) })
	t.Run("Handled", func(t *testing.T) { (<-handled).want(t, 200) })
}
