package faults

import (
	"crypto/rand"
	"slices"
	"syscall"
	"testing"
	"time"
)

func TestEverythingIsKilled(t *testing.T) {
	play(t, layout{}, func(s *stage) {
		for _, machines := range [][]string{nil, s.members} {
			s.kill(s.everyone()...)
			s.reboot(machines...)
			s.start(s.everyone()...)
			s.servesEverywhere()
		}
	})
}

func TestOneReplicaIsAWholeShard(t *testing.T) {
	play(t, layout{replicas: 1, long: true}, func(s *stage) {
		for _, m := range []mishap{killed, paused, rebooted} {
			mend := m.begin(s, s.members[0])
			time.Sleep(time.Second)
			mend()
			s.servesEverywhere()
		}
	})
}

// Writes time out while no majority can be had. None may appear after a read has missed it.
func TestMajorityIsLost(t *testing.T) {
	play(t, layout{proxied: true}, func(s *stage) {
		s.signal(syscall.SIGSTOP, s.members...)
		time.Sleep(time.Second)
		s.signal(syscall.SIGCONT, s.members...)
		s.servesEverywhere()

		// The leader goes on taking writes, and only it has them when its followers return.
		followers := s.cast()[1:]
		s.kill(followers...)
		s.waits("both followers are dead")
		s.start(followers[0]) // a crashed process votes at once, though another replica is down
		s.servesEverywhere()
		s.start(followers[1])
		s.WaitReady()

		// The routers' writes to the leader arrive a second late.
		s.drop(s.routers, s.members)
		time.Sleep(time.Second)
		s.heal()
		s.servesEverywhere()
	})
}

// Each side of the cut has a router, so the old leader has clients to mislead.
func TestSplitBrain(t *testing.T) {
	play(t, layout{proxied: true, replicas: 5}, func(s *stage) {
		for i, router := range s.routers {
			cast := s.cast()
			minority := []string{cast[0], cast[1], router}
			s.separate(minority, without(s.everyone(), minority...))
			if i == 0 { // they sleep through the election, and wake to reads that were sent after it
				s.signal(syscall.SIGSTOP, minority...)
			}
			s.serves()
			s.signal(syscall.SIGCONT, minority...)
			time.Sleep(time.Second)
			s.heal()
			s.servesEverywhere()
		}
		// The leader and all but one follower cannot hear each other.
		cast := s.cast()
		s.seamlessly(func() {
			s.separate(cast[:1], cast[2:])
			s.serves()
			s.heal()
		})
	})
}

func TestRoutersFail(t *testing.T) {
	play(t, layout{proxied: true}, func(s *stage) {
		for _, m := range []mishap{
			killed, paused,
			cut("deaf", func(s *stage, router []string) { s.drop(s.members, router) }),
			cut("mute", func(s *stage, router []string) { s.drop(router, s.members) }),
		} {
			// The leader changes meanwhile, so the router wakes with old news.
			mend := m.begin(s, s.routers[s.dice.IntN(2)])
			mendLeader := killed.begin(s, s.leader())
			s.serves()
			mendLeader()
			mend()
			s.WaitReady()
			s.servesEverywhere()
		}
	})
}

// A follower falls so far behind that it needs a snapshot, and routers are then driven to watch through it.
func TestWatchesCrossASnapshot(t *testing.T) {
	play(t, layout{proxied: true, shard: "events", long: true}, func(s *stage) {
		cast := s.cast()
		s.separate(cast[2:], s.members)
		needed := map[string]string{}
		for _, id := range cast[:2] {
			needed[id] = slices.Max(s.files(id, "*.log"))
		}
		client, ballast := s.Client("events"), make([]byte, 1<<20)
		for id, segment := range needed {
			s.eventually(id+" drops the log that the follower needs", func() bool {
				_, _ = rand.Read(ballast)                                                       // it never fails
				_, _ = client.Put(s.t.Context(), "/registry/events/ballast/x", string(ballast)) // another follows a refused one
				return !slices.Contains(s.files(id, "*.log"), segment)
			})
		}
		s.separate(s.routers, cast[:2])
		time.Sleep(time.Second)
		s.heal()
		s.separate(s.routers, cast[:2])
		time.Sleep(2 * time.Second)
		s.heal()
		s.servesEverywhere()
	})
}
