package served

import (
	"fmt"
	"math"
	"testing"
	"time"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

func TestWatchesOfAQuietResourceOutlastAPIServersThatRestartInTurn(t *testing.T) {
	const never = math.MaxInt32
	endedWith := func(pause time.Duration) (ended int) {
		inWorld(t, 0, false, func(w *world) {
			w.run(20*time.Second, never, func() {})
			w.wantAllServed()
			w.run(5*time.Second, never, func() { w.afflict(0, dead) })
			w.run(pause, never, func() { w.afflict(0, sound) })
			w.run(5*time.Second, never, func() {
				w.change(0) // so the first is back at a version that the feed has yet to hear of
				w.afflict(0, sound)
				w.afflict(1, dead)
			})
			w.run(time.Minute, never, func() { w.afflict(1, sound) })
			w.wantAllServed()
			ended = w.ended
		})
		return ended
	}
	if ended := endedWith(15 * time.Second); ended > 0 {
		t.Errorf("with a pause between the restarts, %d watches were ended", ended)
	}
	var listAgain error
	if ended := endedWith(0); ended > 0 {
		listAgain = fmt.Errorf("%d watches were ended, though an apiserver was ready throughout", ended)
	}
	knownbug.Shows(t, "nodes list again if apiservers restart in turn with no pause", listAgain)
}
