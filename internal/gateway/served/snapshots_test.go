package served

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAListAtVersion0IsAnsweredWithoutTheStoreAndAConsistentOneIsNot(t *testing.T) {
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

func TestAListThatNamesAVersionIsAnsweredByACacheOnlyIfThatHasComeToIt(t *testing.T) {
	inWorld(t, 0, false, func(w *world) {
		w.run(time.Second, 4, func() { w.afflict(0, late); w.afflict(1, late) })
		reached, ahead := make(chan *Snapshot, 2), make(chan *Snapshot, 2)
		w.feed.Snapshot(Read{Version: firstVersion}, func(s *Snapshot) { reached <- s })
		w.feed.Snapshot(Read{Version: firstVersion + 1}, func(s *Snapshot) { ahead <- s })
		time.Sleep(2 * time.Second)
		synctest.Wait()
		if len(reached) != 1 || <-reached == nil || len(ahead) > 0 {
			w.t.Fatal("the list at the caches' version has no objects, or the one that is ahead is answered")
		}
		time.Sleep(2 * fetchTimeout)
		if len(reached) > 0 || len(ahead) != 1 || <-ahead != nil {
			w.t.Error("a list is answered twice, or the one that is ahead is not forwarded")
		}
	})
}
