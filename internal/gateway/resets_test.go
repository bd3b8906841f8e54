package gateway

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"
)

func TestOneCallersResetsFailNobodyElse(t *testing.T) {
	t.Parallel()
	t.Run("Gets", func(t *testing.T) { resetsFailNobodyElse(t, "GET") })
	t.Run("Framed", func(t *testing.T) { resetsFailNobodyElse(t, "PUT") }) // no gate slows renewals down
	t.Run("Handled", func(t *testing.T) { resetsFailNobodyElse(t, "PUT", "Unusual: header") })
}

func resetsFailNobodyElse(t *testing.T, method string, headers ...string) {
	t.Parallel()
	busy, finish := context.WithCancel(t.Context())
	defer finish()
	r := newRig(t)
	a := r.apiserver(func(http.ResponseWriter, *http.Request) { <-busy.Done() })
	r.start(a)
	renewal := make(chan answer, 1)
	go func() { renewal <- r.node().call("PUT", leasePath, "a", headers...) }()
	eventually(t, "the renewal to arrive", func() bool { return a.served.Load() == 1 })

	var all sync.WaitGroup
	for range 2 {
		hasty := r.client(issue(r.ca, time.Hour, "bob"))
		for range 25 {
			all.Go(func() {
				for range 20 {
					ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
					hasty.do(hasty.request(method, leasePath, nil, headers...).WithContext(ctx))
					cancel()
				}
			})
		}
	}
	all.Wait()
	finish()
	(<-renewal).want(t, 200)
	eventually(t, "the room to be given back", func() bool { return r.handler.room.Full() == 0 })
}
