package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// Faults overlap, on any number of replicas and routers. At most one disk is spoiled at a time.
func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			play(t, layout{proxied: true, replicas: replicas, long: replicas == 5}, func(s *stage) {
				for range 2 {
					s.storm(8)
					s.WaitReady()
					s.servesEverywhere()
				}
			})
		})
	}
}

// storm begins or mends a fault at each step, and leaves everything mended.
func (s *stage) storm(steps int) {
	type fault struct {
		victim string
		mend   func()
	}
	var active []fault
	forgetful := s.members[s.dice.IntN(len(s.members))]
	spoil := spoilers[s.dice.IntN(2)].prepare(s, forgetful)
	spoiled := mishap{begin: func(s *stage, id string) func() {
		s.kill(id)
		spoil()
		spoil = func() {}
		if s.dice.IntN(2) == 0 {
			s.reboot(id)
		}
		return func() { s.start(id) }
	}}
	oneWay := cut("one way", func(s *stage, victim []string) {
		s.drop(victim, []string{s.everyone()[s.dice.IntN(len(s.everyone()))]})
	})
	for range steps {
		time.Sleep(time.Duration(s.dice.IntN(600)) * time.Millisecond)
		victim := s.everyone()[s.dice.IntN(len(s.everyone()))]
		if i := slices.IndexFunc(active, func(f fault) bool { return f.victim == victim }); i >= 0 || len(active) > len(s.members)/2 {
			i = max(i, 0)
			active[i].mend()
			active = slices.Delete(active, i, i+1)
			continue
		}
		choices := []mishap{killed, paused, oneWay}
		if slices.Contains(s.members, victim) {
			choices = slices.Concat(choices, mishaps, []mishap{rebooted, rebooted})
		}
		if victim == forgetful && s.dice.IntN(2) == 0 {
			choices = []mishap{spoiled}
		}
		active = append(active, fault{victim, choices[s.dice.IntN(len(choices))].begin(s, victim)})
	}
	for _, f := range active {
		f.mend()
	}
}
