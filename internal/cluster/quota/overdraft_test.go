package quota

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
)

// A fullShard keeps the size of each key, for a Budget of 4 MiB.
type fullShard struct {
	*Budget
	now   time.Duration
	used  int64
	held  map[uint64]int64
	sizes map[string]int64
}

func newFullShard() *fullShard {
	return &fullShard{Budget: NewBudget(4<<20, false), held: map[uint64]int64{}, sizes: map[string]int64{}}
}

func (s *fullShard) size(tenant uint64, key int) int64 { return s.sizes[fmt.Sprint(tenant, key)] }

func (s *fullShard) put(tenant uint64, key int, size int64) bool {
	name := fmt.Sprint(tenant, key)
	s.now += 100 * time.Microsecond
	g := Growth{Tenant: tenant, Held: s.held[tenant], Bytes: size - s.sizes[name], Key: []byte(name), Replaces: s.sizes[name]}
	if s.Tight(s.used) {
		if _, ok := s.Allow(s.now, s.used, g); !ok {
			return false
		}
	}
	s.used, s.held[tenant], s.sizes[name] = s.used+g.Bytes, g.Held+g.Bytes, size
	return true
}

func TestWhatExistsCarriesOnBesideGrowingUpdates(t *testing.T) {
	const tenant, quiet, renewed, leaving, size = 1, 2, 500, 500, 700
	for _, step := range []int64{1, 100, 1000} {
		s, random, keys := newFullShard(), rand.New(rand.NewPCG(1, uint64(step))), 0
		s.put(quiet, 0, size)
		for s.put(tenant, keys, size) {
			keys++
		}
		for grew := true; grew; {
			grew = false
			for key := renewed + leaving; key < keys; key++ {
				grew = s.put(tenant, key, s.size(tenant, key)+step) || grew
			}
			for key := range renewed {
				if !s.put(tenant, key, size+random.Int64N(8)) {
					t.Fatalf("beside steps of %d, a renewal is refused", step)
				}
			}
		}
		if full := float64(s.used) / s.bytes; full > 1.15 || full < 1 {
			t.Errorf("steps of %d took the shard to %.2f of its budget", step, full)
		}
		for key := renewed; key < renewed+leaving; key++ {
			if !s.put(tenant, key, size+74) {
				t.Fatalf("after steps of %d, a key cannot take a deletion timestamp", step)
			}
		}
		if s.put(tenant, keys, size) || !s.put(quiet, 1, size) {
			t.Errorf("after steps of %d, the wrong tenant is refused", step)
		}
	}
}

func TestAFloodOfNewTenantsLeavesRoomForTheOld(t *testing.T) {
	const old, size = 1 << 40, 600
	s := newFullShard()
	for key := range 1000 {
		s.put(old, key, size)
	}
	for tenant := range uint64(100_000) {
		s.put(tenant, 0, size)
	}
	if s.put(1<<20, 0, size) || !s.put(old, 1000, size) {
		t.Errorf("at %.2f of the budget, the wrong tenant is refused", float64(s.used)/s.bytes)
	}
}

func TestEmptyLeasesHaveAPartOfTheBudget(t *testing.T) {
	const budget = 10 << 20
	for _, keyBytes := range []int64{0, budget * 8 / 10} {
		b, turnover, empty := NewBudget(budget, true), NewTurnover(), int64(0)
		grant := func(now time.Duration, payer admission.Flow) bool {
			_, ok := b.AllowLease(keyBytes+empty, empty, turnover.AsksForLease(now, payer))
			if ok {
				empty += 100
			}
			return ok
		}
		for now := time.Duration(0); now < 20*time.Second; now += 100 * time.Microsecond {
			if grant(now, 1); now%time.Second == 0 && !grant(now, 2) {
				t.Fatalf("beside %d bytes of keys, a quiet client is refused a lease", keyBytes)
			}
		}
		if empty > budget/7 || keyBytes+empty > budget*9/10 {
			t.Errorf("beside %d bytes of keys, empty leases take %d", keyBytes, empty)
		}
	}
}

// What is written is freed four seconds later.
func TestTurnoverHoldsBackTheHeaviest(t *testing.T) {
	const capacity, reserve, tick = 100 << 20, 16 << 20, time.Millisecond
	for _, heavy := range []admission.Flow{1, 10, 1000} {
		turnover, held, stored := NewTurnover(), int64(0), int64(0)
		var freed [4 * time.Second / tick]int64
		for now := time.Duration(0); now < 20*time.Second; now += tick {
			slot := &freed[int(now/tick)%len(freed)]
			held, *slot = held-*slot, 0
			write := func(payer admission.Flow, bytes int64) bool {
				_, ok := turnover.Allow(now, payer, bytes, Room{Open: capacity - held, Quiet: capacity + reserve - held})
				if ok {
					held, *slot, stored = held+bytes, *slot+bytes, stored+bytes
				}
				return ok
			}
			for i := range admission.Flow(4) {
				write(1+(4*admission.Flow(now/tick)+i)%heavy, 1<<20)
			}
			if !write(0, 200) || held > capacity+reserve {
				t.Fatalf("beside %d heavy writers, the quiet one is refused with %d bytes held", heavy, held)
			}
		}
		if stored < 3*capacity {
			t.Errorf("%d heavy writers stored only %d bytes", heavy, stored)
		}
	}
}
