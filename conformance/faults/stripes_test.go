package faults

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/harness"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/host/adminapi"
	switches "example.com/keyspace.git/internal/replica/faults"
)

var striped = layout{stripes: 2}

// groups returns the replicas of each stripe and, last, of the ordering group, with the leader first.
func (s *stage) groups() (groups [][]string) {
	for group := range slices.Chunk(harness.Shard(s.WaitReady(), s.shard).AllReplicas(), s.replicas) {
		var ids []string
		for _, r := range group {
			if ids = append(ids, r.ID); r.Role == "leader" {
				slices.Reverse(ids)
			}
		}
		groups = append(groups, ids)
	}
	return groups
}

func (s *stage) awaitSuccessor(old string) {
	s.WaitFor("a successor to "+old, func(status adminapi.Status) bool {
		shard := harness.Shard(status, s.shard)
		return shard.Healthy && shard.AllReplicas()[slices.Index(s.members, old)].Role != "leader"
	})
}

func TestStripedLeadersFailAndNoWriteDoes(t *testing.T) {
	play(t, striped, func(s *stage) {
		for _, m := range []mishap{killed, paused, switched(switches.HangSync), switched(switches.HangApply)} {
			for _, group := range []int{s.dice.IntN(s.stripes), s.stripes} {
				old := s.groups()[group][0]
				s.seamlessly(func() {
					mend := m.begin(s, old)
					s.awaitSuccessor(old)
					s.serves()
					mend()
					s.WaitReady()
				})
			}
		}
	})
}

// Routers of so many bulk stripes hang up on followers, as all stripes do on the ordering group's.
func TestLeadersOfManyStripesFailAndNoWriteDoes(t *testing.T) {
	t.Parallel()
	for i, m := range []mishap{paused, killed} {
		t.Run(m.name, func(t *testing.T) {
			play(t, layout{shard: "events", stripes: 6, rate: 100, long: i > 0}, func(s *stage) {
				time.Sleep(5 * time.Second) // for them to hang up
				groups := s.groups()
				s.seamlessly(func() {
					for _, old := range []string{groups[s.dice.IntN(s.stripes)][0], groups[s.stripes][0]} {
						defer m.begin(s, old)()
						s.awaitSuccessor(old)
						s.serves()
					}
				})
			})
		})
	}
}

func TestStripedGroupsLoseTheirMajority(t *testing.T) {
	play(t, striped, func(s *stage) {
		groups := s.groups()
		stripe, order := groups[s.dice.IntN(s.stripes)], groups[s.stripes]

		s.kill(stripe[:2]...)
		time.Sleep(3500 * time.Millisecond) // so that leases end meanwhile
		s.serves()
		s.start(stripe[:2]...)
		s.WaitReady()

		s.signal(syscall.SIGSTOP, order...)
		s.waits("nothing orders it")
		s.signal(syscall.SIGCONT, order...)
		s.servesEverywhere()

		s.kill(s.everyone()...)
		s.reboot(s.members...)
		s.start(s.everyone()...)
		s.WaitReady()
		s.servesEverywhere()
	})
}

func TestStripedDisksAreRebuilt(t *testing.T) {
	play(t, striped, func(s *stage) {
		for _, bad := range []spoiler{emptyDisk, oldDisk} {
			groups := s.groups()
			victims := []string{groups[s.dice.IntN(s.stripes)][0], groups[s.stripes][0]}
			s.seamlessly(func() {
				spoilStripe, spoilOrder := bad.prepare(s, victims[0]), bad.prepare(s, victims[1])
				s.WaitReady()
				s.serves()
				s.kill(victims...)
				spoilStripe()
				spoilOrder()
				s.start(victims...)
				s.WaitReady()
			})
		}
	})
}

// BenchmarkStripeIsLost kills a stripe's leader and one or both followers under load, and reports how often a watch of the
// whole shard then gets another stripe's write. It cannot if a change has its revision and no live replica holds it.
func BenchmarkStripeIsLost(b *testing.B) {
	for _, dead := range []int{2, 3} {
		b.Run(fmt.Sprint(dead, " of 3"), func(b *testing.B) {
			s, wentOn := newStage(b, layout{stripes: 2, rate: 6000}), 0
			client, key := s.Client(s.shard), "/registry/leases/other"
			for topology.StripeOf([]byte(key), s.stripes) != 1 {
				key += "+"
			}
			for b.Loop() {
				ctx, cancel := context.WithTimeout(b.Context(), 3*time.Second)
				watch := client.Watch(ctx, "/registry/leases/", clientv3.WithPrefix(), clientv3.WithCreatedNotify())
				<-watch
				victims := s.groups()[0][:dead]
				s.kill(victims...)
				_, err := client.Put(ctx, key, "")
				s.must(err)
				for response := range watch {
					if slices.ContainsFunc(response.Events, func(e *clientv3.Event) bool { return string(e.Kv.Key) == key }) {
						wentOn++
						cancel()
					}
				}
				cancel()
				s.start(victims...)
				s.WaitReady()
				s.serves()
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(100*float64(wentOn)/float64(b.N), "%-watch-went-on")
		})
	}
}
