package upstream

import (
	"testing"

	"example.com/keyspace.git/internal/gateway/identity"
)

func TestNoWatchIsEndedForAnAPIServerThatWouldNotGetIt(t *testing.T) {
	well, cutOff := &Server{General: true}, &Server{General: true}
	well.believes.Store(&identity.Standard)
	cutOff.believes.Store(&identity.Standard)
	well.health.Store(ready)
	cutOff.health.Store(storeInDoubt)
	well.watches.open.Store(1000)
	set := &Set{servers: []*Server{well, cutOff}}

	set.evenWatches()
	if surplus := well.watches.surplus.Load(); surplus != 0 {
		t.Errorf("%d watches are to be ended, and would all come back", surplus)
	}
	cutOff.health.Store(ready)
	set.evenWatches()
	if well.watches.surplus.Load() == 0 {
		t.Error("none is to be ended once the other has its store again")
	}
}
