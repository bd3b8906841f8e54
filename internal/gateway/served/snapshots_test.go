package served

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyListsAtVersion0AreAnsweredWithoutTheStore(t *testing.T) {
	inWorld(t, 0, false, func(w *world) {
		answers := map[bool]chan *Snapshot{true: make(chan *Snapshot, 2), false: make(chan *Snapshot, 2)}
		w.run(time.Second, 4, func() { w.afflict(0, late); w.afflict(1, late) })
		for round := 1; round <= 2; round++ { // the second's callers come during the first's fetch
			for anyVersion, answer := range answers {
				w.feed.Snapshot(Read{anyVersion: anyVersion}, func(s *Snapshot) { answer <- s })
			}
			time.Sleep(2 * time.Second)
			synctest.Wait()
			if len(answers[true]) != 1 || <-answers[true] == nil || len(answers[false]) > 0 {
				w.t.Fatalf("in round %d the list at version 0 has no objects, or a consistent one is answered", round)
			}
		}
		time.Sleep(2 * fetchTimeout)
		if len(answers[true]) > 0 || len(answers[false]) != 2 || <-answers[false] != nil {
			w.t.Error("a list is answered twice, or the consistent ones are not forwarded")
		}
	})
}
