package served

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"example.com/keyspace.git/internal/gateway/room"
)

const (
	// Beside a sound apiserver, a feed that has lacked an event for longer takes no watch that has had it, and ends those that it has.
	lateForTakeover, lateForWatch = 40 * time.Second, 75 * time.Second
	modelWatchers                 = 3
)

// A world is one feed, its apiservers and its watchers. Its methods run under the store's lock.
type world struct {
	*modelStore
	t          *testing.T
	random     *rand.Rand
	apiservers []*modelAPIServer
	soundSince []time.Time // of each, or zero
	feed       *Feed
	watchers   [modelWatchers]modelWatcher
	ended      int // watches
}

type modelWatcher struct {
	answer *Answer // or nil
	next   int     // the store's event
}

func newWorld(ctx context.Context, t *testing.T, seed uint64, uncached bool) *world {
	w := &world{modelStore: &modelStore{version: firstVersion}, t: t, random: rand.New(rand.NewPCG(seed, 0))}
	for range 2 + seed%2 {
		w.apiservers = append(w.apiservers, &modelAPIServer{modelStore: w.modelStore, oldest: firstVersion, cached: firstVersion, uncached: uncached, readTakes: time.Duration(seed%3) * 900 * time.Millisecond})
		w.soundSince = append(w.soundSince, time.Now())
	}
	s := &Server{Options: Options{Room: room.New(1<<30, 0), Bytes: 1 << 30, Log: slog.New(slog.DiscardHandler)}, ctx: ctx, sender: new(sender), feeds: map[feedKey]*Feed{}}
	s.healthiest = func() (ready []apiserver) {
		for _, a := range w.apiservers {
			if a.Ready() {
				ready = append(ready, a)
			}
		}
		if len(ready) == 0 {
			return []apiserver{w.apiservers[0]}
		}
		return ready
	}
	w.feed = s.Feed(Read{selection: selection{resource: resources[2]}}, 0)
	return w
}

func (w *world) afflict(i int, with ailment) {
	a := w.apiservers[i]
	a.cacheLocked()
	if a.ailment == dead {
		a.oldest = w.version
		a.restarts++
	}
	if with != sound {
		w.soundSince[i] = time.Time{}
	} else if a.ailment != sound {
		w.soundSince[i] = time.Now()
	}
	a.ailment = with
}

// overdue reports whether an event exists, and one apiserver could have given it for so long.
func (w *world) overdue(event int, by time.Duration) bool {
	return event < len(w.events) && time.Since(w.events[event].at) > by &&
		slices.ContainsFunc(w.soundSince, func(since time.Time) bool { return !since.IsZero() && time.Since(since) > by })
}

// begin is as after a consistent list.
func (w *world) begin(c *modelWatcher) {
	a := &Answer{feed: w.feed}
	if !w.feed.join(a, "", w.version) {
		return
	}
	*c = modelWatcher{a, len(w.events)}
	if reached, _ := w.feed.version(); w.overdue(w.firstAfter(reached), lateForTakeover) {
		w.t.Errorf("a feed at version %d of %d has taken a watch over", reached, w.version)
	}
}

func (w *world) read(c *modelWatcher, leaves bool) {
	w.feed.mu.Lock()
	defer w.feed.mu.Unlock()
	cursor := &c.answer.cursor
	frame, lost := cursor.Peek()
	for ; frame != nil; frame, lost = cursor.Peek() {
		if c.next == len(w.events) || string(frame) != w.events[c.next].frame {
			w.t.Errorf("in place of event %d, a watch brings %s", c.next, frame)
			return
		}
		c.next++
		cursor.Step()
	}
	if lost {
		w.ended++
	} else if w.overdue(c.next, lateForWatch) {
		w.t.Errorf("a watch is open, and has lacked version %d for %v", w.events[c.next].version, time.Since(w.events[c.next].at))
	}
	if lost || leaves {
		cursor.Leave()
		c.answer = nil
	}
}

// run changes the resource about once in so many steps, and the store's version in each.
func (w *world) run(length time.Duration, changeEvery int, each func()) {
	for began := time.Now(); time.Since(began) < length && !w.t.Failed(); {
		time.Sleep(modelStep)
		synctest.Wait()
		w.mu.Lock()
		each()
		w.change(0)
		if w.random.IntN(changeEvery) == 0 {
			w.change([]int{1, 1, 1, 9}[w.random.IntN(4)])
		}
		w.feed.server.Feed(Read{selection: w.feed.selection}, 0) // so it is still wanted
		for i := range w.watchers {
			if c := &w.watchers[i]; c.answer == nil {
				w.begin(c)
			} else {
				w.read(c, i == 0) // the first comes and goes
			}
		}
		w.mu.Unlock()
	}
}

func (w *world) wantAllServed() {
	for _, c := range w.watchers[1:] {
		if c.answer == nil || w.overdue(c.next, 5*time.Second) || w.feed.InDoubt() {
			w.t.Error("with all well, a watch is not served, or its feed is not current")
		}
	}
}

func inWorld(t *testing.T, seed uint64, uncached bool, play func(*world)) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			play(newWorld(ctx, t, seed, uncached))
		})
	})
}

func TestAServedWatchIsCurrentOrEndsWhateverTheAPIServersDo(t *testing.T) {
	for seed := range uint64(40) {
		inWorld(t, seed, false, func(w *world) {
			changeEvery, faultEvery := 4+w.random.IntN(40), 20+w.random.IntN(300)
			w.run(10*time.Minute, changeEvery, func() {
				if w.random.IntN(faultEvery) > 0 {
					return
				}
				i := w.random.IntN(len(w.apiservers))
				if w.apiservers[i].ailment == dead || w.random.IntN(3) == 0 {
					w.afflict(i, sound)
				} else {
					w.afflict(i, ailment(w.random.IntN(int(ailments))))
				}
			})
			w.run(time.Minute, changeEvery, func() {
				for i := range w.apiservers {
					w.afflict(i, sound)
				}
			})
			w.wantAllServed()
		})
	}
}

func TestNoWatchEndsWhileOneAPIServerStaysSound(t *testing.T) {
	for seed := range uint64(8) {
		inWorld(t, seed, false, func(w *world) {
			w.run(10*time.Minute, 20, func() {
				if w.random.IntN(100) == 0 {
					w.afflict(1, ailment(w.random.IntN(int(ailments))))
				}
			})
			if w.ended > 0 {
				w.t.Errorf("%d watches were ended", w.ended)
			}
		})
	}
}

func TestAFeedIsCurrentAtAPIServersWithNoWatchCache(t *testing.T) {
	inWorld(t, 0, true, func(w *world) {
		w.run(5*time.Minute, 400, func() {})
		w.wantAllServed()
		if w.ended > 0 {
			w.t.Errorf("%d watches were ended", w.ended)
		}
	})
}

func TestBeforeKubernetes131AQuietFeedIsCurrentAndALateOneMoves(t *testing.T) {
	const never = math.MaxInt
	for seed := range uint64(6) {
		inWorld(t, seed, false, func(w *world) {
			w.run(3*time.Minute, never, func() {
				for _, a := range w.apiservers {
					a.before131 = true
				}
			})
			w.wantAllServed()
			w.run(5*time.Minute, 4, func() { w.afflict(0, late) })
			w.run(3*time.Minute, never, func() { w.afflict(0, sound) })
			w.wantAllServed()
			if w.ended > 0 {
				w.t.Errorf("%d watches were ended", w.ended)
			}
		})
	}
}

func TestAFeedGoesOnAtAPIServersThatBeganAtItsLastDeletion(t *testing.T) {
	inWorld(t, 0, false, func(w *world) {
		w.run(20*time.Second, 4, func() {})
		step := func(change func()) {
			w.mu.Lock()
			change()
			w.mu.Unlock()
			time.Sleep(2 * modelStep)
		}
		time.Sleep(time.Second) // in which the feed gets the events so far
		step(func() { w.change(2) })
		for _, with := range []ailment{dead, sound} {
			step(func() { w.afflict(0, with); w.afflict(1, with) })
		}
		w.run(20*time.Second, 4, func() {})
		if w.wantAllServed(); w.ended > 0 {
			w.t.Errorf("%d watches were ended", w.ended)
		}
	})
}

func TestAFeedGivesUpALogThatOnlyALateAPIServerCanContinue(t *testing.T) {
	for seed, servedAfter := range map[uint64]time.Duration{0: 40 * time.Second, 2: 50 * time.Second} { // the second's reads are slow
		inWorld(t, seed, false, func(w *world) {
			w.run(20*time.Second, 4, func() {})
			w.run(20*time.Second, 4, func() { w.afflict(1, dead); w.afflict(0, late) })
			reached, _ := w.feed.version()
			w.run(35*time.Second, 4, func() { w.afflict(1, sound) })
			if !w.feed.Outdated(reached) || w.feed.Outdated(w.version) {
				w.t.Error("the old log's callers would stay at the late apiserver, or new ones would list again")
			}
			w.run(servedAfter-35*time.Second, 4, func() {}) // in which the new log catches up
			w.wantAllServed()
		})
	}
}

func TestWatchesEndIfTheirFeedStaysBehindApiserversThatAreCurrent(t *testing.T) {
	inWorld(t, 0, false, func(w *world) {
		w.run(20*time.Second, 4, func() {})
		w.run(65*time.Second, 4, func() { w.afflict(0, mute); w.afflict(1, mute) })
		if slices.ContainsFunc(w.watchers[:], func(c modelWatcher) bool { return c.answer != nil }) {
			w.t.Error("a watch is open")
		}
	})
}
