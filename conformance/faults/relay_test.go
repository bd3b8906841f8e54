package faults

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"example.com/keyspace.git/conformance/faults/workload"
	switches "example.com/keyspace.git/internal/replica/faults"
)

var relayedEntries = regexp.MustCompile(`(?m)^keyspace_replica_relayed_entries_total\S* (\S+)$`)

// relayed returns how many entries a replica has had passed on while it led.
func (s *stage) relayed(id string) float64 {
	response, err := http.Get("http://" + s.replica(id).Admin + "/metrics")
	s.must(err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	s.must(err)
	count, err := strconv.ParseFloat(string(relayedEntries.FindSubmatch(text)[1]), 64)
	s.must(err)
	return count
}

// whileRelaying returns the replicas, the leader first, once that is seen to relay.
func (s *stage) whileRelaying() []string {
	s.t.Helper()
	s.WaitReady()
	var cast []string
	s.eventually("the leader relays", func() bool {
		cast = s.cast()
		before := s.relayed(cast[0])
		time.Sleep(200 * time.Millisecond)
		return s.relayed(cast[0]) > before
	})
	return cast
}

// Only a relay needs the links between followers while the leader is well.
var cutFromFollowers = cut("cut-from-followers", func(s *stage, victim []string) { s.separate(victim, without(s.members, s.leader())) })

var emptied = mishap{name: "emptied", begin: func(s *stage, id string) func() {
	s.kill(id)
	emptyDisk.prepare(s, id)()
	return func() { s.start(id) }
}}

// playRelaying gives an event shard appends that are large enough to be relayed. The recorded writes are among them.
func playRelaying(t *testing.T, longOnly bool, script func(*stage)) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas), func(t *testing.T) {
			play(t, layout{shard: "events", replicas: replicas, cores: 7, proxied: true, mix: workload.Bulky, long: longOnly || replicas == 5}, script)
		})
	}
}

// Followers pair off in order, so the first relays and the second is relayed to.
func TestRelayFailsAndNoWriteDoes(t *testing.T) {
	playRelaying(t, false, func(s *stage) {
		harms := []mishap{paused, cutFromFollowers}
		if *long {
			harms = append(harms, killed, emptied, switched(switches.SlowWrite), switched(switches.HangSync), switched(switches.FailSync))
		}
		for _, m := range harms {
			for follower := 1; follower <= 2; follower++ {
				victim := s.whileRelaying()[follower]
				s.seamlessly(func() {
					from := s.load.Now()
					mend := m.begin(s, victim)
					for range 3 {
						s.serves()
					}
					mend()
					s.t.Logf("%v to %v: follower %d was %s", from, s.now(), follower, m.name)
				})
			}
		}
	})
}

// The appends that a paused or cut-off relay holds arrive after their leader is gone, at a replica that may have lost its disk since.
func TestRelayDeliversLateAcrossLeaders(t *testing.T) {
	playRelaying(t, true, func(s *stage) {
		for _, hold := range []mishap{paused, cutFromFollowers} {
			for _, m := range []mishap{killed, paused, emptied} {
				for _, victim := range []int{0, 2} { // the leader, and the end of the relay
					cast := s.whileRelaying()
					release := hold.begin(s, cast[1])
					time.Sleep(time.Duration(s.dice.IntN(150)) * time.Millisecond)
					mend := m.begin(s, cast[victim])
					time.Sleep(time.Duration(s.dice.IntN(600)) * time.Millisecond)
					mend()
					time.Sleep(time.Duration(s.dice.IntN(600)) * time.Millisecond)
					release()
					s.servesEverywhere()
				}
			}
		}
	})
}

func TestRelayMeetsFailoversAndRandomFaults(t *testing.T) {
	playRelaying(t, true, func(s *stage) {
		for _, m := range mishaps {
			s.whileRelaying()
			s.depose(m)
		}
		for range 2 {
			s.whileRelaying()
			s.storm(8)
		}
		s.whileRelaying()
	})
}
