package state

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// An operation is a second of the flood: 25 reports of each stripe, 150 grants and 150 ends of leases, and 50 frontiers for each of 32 routers.
func BenchmarkOrderingASecond(b *testing.B) {
	for _, stripes := range []int{16, 250, 1000} {
		b.Run(fmt.Sprint(stripes), func(b *testing.B) {
			s := &shard{TB: b, Store: NewOrder(shardapi.Edition{Stripes: stripes})}
			defer s.Close()
			var held shardapi.Mark
			for b.Loop() {
				for range 25 {
					var commands []shardapi.Command
					held = shardapi.Mark{Index: held.Index + 1, Term: 1, Slots: held.Slots + 10}
					for i := range stripes {
						issued := s.ordering.ledgers[i].issued
						done := issued - min(issued, 12)
						report := shardapi.Report{Stripe: i, Held: held, Done: done, Logged: done, Everywhere: done}
						commands = append(commands, shardapi.Command{Op: shardapi.OpReport, Body: report.Append(nil)})
					}
					for id := range int64(6) {
						commands = append(commands,
							shardapi.Command{Op: shardapi.OpLeaseGrant, Body: encode(&pb.LeaseGrantRequest{ID: id + 1, TTL: 60})},
							shardapi.Command{Op: shardapi.OpLeaseRevoke, Body: encode(&pb.LeaseRevokeRequest{ID: id + 1})})
					}
					for _, reply := range s.apply(commands...) {
						if reply.Code != shardapi.OK {
							b.Fatal(reply.Code)
						}
					}
					for range 2 * 32 {
						s.Read(shardapi.OpFrontier, nil, nil)
					}
				}
			}
		})
	}
}

func BenchmarkAStripesLeases(b *testing.B) {
	heap := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc)
	}
	s := NewStripe(shardapi.Edition{}, 0)
	defer s.Close()
	before := heap()
	for b.Loop() {
		s.leases.setTold(shardapi.LeaseTTL{ID: rand.Int64(), TTL: 3660, Granted: 1})
	}
	b.ReportMetric((heap()-before)/float64(b.N), "B/lease")
}
