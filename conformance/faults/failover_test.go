package faults

import (
	"syscall"
	"testing"
	"time"

	switches "example.com/keyspace.git/internal/replica/faults"
)

// A mishap befalls a replica, and returns what mends it.
type mishap struct {
	name    string
	proxied bool
	begin   func(s *stage, id string) (mend func())
}

func ended(name string, sig syscall.Signal) mishap {
	return mishap{name: name, begin: func(s *stage, id string) func() {
		s.end(sig, id)
		return func() { s.start(id) }
	}}
}

func switched(on switches.Switch) mishap {
	return mishap{name: string(on), begin: func(s *stage, id string) func() {
		s.flip(id, on)
		return func() { s.flip(id) }
	}}
}

func cut(name string, how func(s *stage, victim []string)) mishap {
	return mishap{name: name, proxied: true, begin: func(s *stage, id string) func() {
		how(s, []string{id})
		return s.heal
	}}
}

var (
	killed = ended("killed", syscall.SIGKILL)
	paused = mishap{name: "paused", begin: func(s *stage, id string) func() {
		s.signal(syscall.SIGSTOP, id)
		return func() { s.signal(syscall.SIGCONT, id) }
	}}
	// mishaps are those after which a leader must be replaced, with no failed write.
	mishaps = []mishap{
		killed, ended("stopped", syscall.SIGTERM), paused,
		switched(switches.HangSync), switched(switches.SlowSync), switched(switches.FailSync), switched(switches.HangApply),
		cut("cut-off", func(s *stage, victim []string) { s.separate(victim, s.everyone()) }),
		cut("cut-from-peers", func(s *stage, victim []string) { s.separate(victim, s.members) }),
		cutFromRouters,
		cut("deaf", func(s *stage, victim []string) { s.drop(s.members, victim) }),
		cut("mute", func(s *stage, victim []string) { s.drop(victim, s.members) }),
	}
)

// depose strikes the leader, and mends it only once another serves.
func (s *stage) depose(m mishap) {
	s.t.Helper()
	old := s.leader()
	s.seamlessly(func() {
		mend := m.begin(s, old)
		s.eventually("a leader that is "+m.name+" is replaced", func() bool { return s.leader() != old })
		s.serves()
		mend()
		s.WaitReady()
	})
}

func TestLeaderFailsAndNoWriteDoes(t *testing.T) {
	t.Parallel()
	for name, l := range map[string]layout{
		"three": {proxied: true}, "five": {proxied: true, replicas: 5, long: true}, "bulk": {proxied: true, shard: "events", long: true},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, l, func(s *stage) {
				for _, m := range mishaps {
					s.depose(m)
				}
			})
		})
	}
}

// A shard of five loses its leader and, at the same time, a follower.
func TestTwoOfFiveFail(t *testing.T) {
	play(t, layout{replicas: 5, long: true}, func(s *stage) {
		for _, m := range []mishap{killed, paused, switched(switches.HangSync), switched(switches.HangApply)} {
			mend := m.begin(s, s.cast()[1+s.dice.IntN(4)])
			s.depose(mishap{name: m.name, begin: func(s *stage, id string) func() {
				mendLeader := m.begin(s, id)
				return func() { mendLeader(); mend() }
			}})
		}
	})
}

// TTL leases of 2 s must end on time although no leader lasts a second.
func TestLeadersChangeConstantly(t *testing.T) {
	play(t, layout{}, func(s *stage) {
		s.seamlessly(func() {
			for n, until := 0, time.Now().Add(10*time.Second); time.Now().Before(until); n++ {
				mend := mishaps[n%3].begin(s, s.leader())
				s.serves()
				mend()
				s.WaitReady()
			}
		})
	})
}

// BenchmarkFailover reports the worst of its tries, at 6,000 renewals a second.
func BenchmarkFailover(b *testing.B) {
	for _, m := range mishaps {
		b.Run(m.name, func(b *testing.B) {
			s := newStage(b, layout{rate: 6000, proxied: m.proxied})
			for b.Loop() {
				s.depose(m)
			}
			var gap, slowest time.Duration
			failed, h := 0, s.check()
			for _, try := range s.calm {
				service := h.Service(try[0], try[1])
				gap, slowest = max(gap, service.LongestGap), max(slowest, service.Slowest)
				for _, n := range service.Failed {
					failed += n
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(gap.Seconds()*1000, "gap-ms")
			b.ReportMetric(slowest.Seconds()*1000, "slowest-write-ms")
			b.ReportMetric(float64(failed), "failed-writes")
		})
	}
}
