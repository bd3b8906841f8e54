package controller_test

import (
	"fmt"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestAHealedRouterIsAtAnEndpointThatClientsWereGiven(t *testing.T) {
	w := newWorld(t, 1, fmt.Sprintln("heal_after:", healAfter)+"lanes: [{name: main, unified: true, routers: 2}]\n"+layout(5, "[default]"))
	w.run(healAfter)
	given, home := w.file().Endpoints(nil), w.homeOf("main-a")
	unknown := func() []string {
		w.expectWhole()
		return slices.DeleteFunc(w.file().Endpoints(nil), func(endpoint string) bool { return slices.Contains(given, endpoint) })
	}
	home.kill()
	w.run(healed)
	var moved error
	if endpoints := unknown(); len(endpoints) > 0 {
		moved = fmt.Errorf("it is at %v, and clients have %v", endpoints, given)
		if len(endpoints) > 1 || !slices.Equal(w.diagnosis.StandIns, []string{"main-a"}) {
			t.Errorf("%v are new, and healing names %v", endpoints, w.diagnosis.StandIns)
		}
	}
	knownbug.Shows(t, "healing gives a router an address that its clients do not know", moved)

	home.start(false)
	w.run(6 * healAfter)
	if endpoints := unknown(); len(endpoints) > 0 {
		t.Errorf("its machine is back, and it is still at %v", endpoints)
	}
}
