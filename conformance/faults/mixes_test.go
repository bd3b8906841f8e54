package faults

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/conformance/faults/workload"
	"example.com/keyspace.git/conformance/harness"
)

// Few calls at a time, on a shard that is often idle.
func TestRandomFaultsWithSparseCalls(t *testing.T) {
	t.Parallel()
	for name, replicas := range map[string]int{"three": 3, "five": 5} {
		t.Run(name, func(t *testing.T) {
			play(t, layout{proxied: true, replicas: replicas, mix: workload.Sparse, long: true}, func(s *stage) {
				s.storm(24)
				s.WaitReady()
				s.servesEverywhere()
			})
		})
	}
}

// Lists of tens of megabytes, and feeds of many pages, meet failovers and compactions.
func TestLargeListsMeetFaults(t *testing.T) {
	if !*long {
		t.Skip("runs with -long")
	}
	t.Parallel()
	for _, shard := range []string{"leases", "events"} {
		t.Run(shard, func(t *testing.T) {
			t.Parallel()
			s := newStage(t, layout{proxied: true, shard: shard, rate: 300, mix: workload.Bulky})
			for range *rounds {
				for _, m := range mishaps {
					mend := m.begin(s, s.leader())
					s.serves()
					mend()
					s.WaitReady()
				}
				s.storm(16)
				s.WaitReady()
				s.servesEverywhere()
			}
			lists := s.check().Lists()
			if t.Log(lists); lists[string(history.Answered)] == 0 {
				t.Error("no large list was answered")
			}
		})
	}
}

// A crowd of lists, many of which give up, fills the routers' memory for lists while the leader fails.
// Each is whole or fails, the record's own lists wait among them, and afterwards none is refused.
func TestACrowdOfListsMeetsFaults(t *testing.T) {
	const prefix, keys, crowd = "/registry/leases/crowd/", 100, 3000
	play(t, layout{proxied: true, rate: 100, mix: workload.Bulky, long: true}, func(s *stage) {
		ports := s.Endpoints(s.shard)
		clients := []*clientv3.Client{s.Dial(nil, ports[0]), s.Dial(nil, ports[1])}
		for i := range keys {
			_, err := clients[0].Put(s.t.Context(), fmt.Sprint(prefix, i), strings.Repeat("v", 64<<10))
			s.must(err)
		}
		var whole, refused atomic.Int64
		list := func(i int, limit time.Duration) error {
			ctx, cancel := context.WithTimeout(s.t.Context(), limit)
			defer cancel()
			got, err := clients[i%2].Get(ctx, prefix, clientv3.WithPrefix())
			if errors.Is(err, rpctypes.ErrTooManyRequests) {
				refused.Add(1)
			} else if err == nil && whole.Add(1) > 0 && (len(got.Kvs) != keys || got.Count != keys) {
				s.t.Errorf("BROKEN: a list has %d keys and counts %d", len(got.Kvs), got.Count)
			}
			return err
		}
		var listing sync.WaitGroup
		var over atomic.Bool
		defer listing.Wait()
		defer over.Store(true)
		for i := range crowd {
			listing.Go(func() {
				for n := i; !over.Load(); n++ {
					_ = list(i, 5*time.Millisecond<<(n%12)) // it may fail
					time.Sleep(100 * time.Millisecond)
				}
			})
		}
		for _, m := range mishaps {
			mend := m.begin(s, s.leader())
			s.serves()
			mend()
			s.WaitReady()
		}
		over.Store(true)
		listing.Wait()
		if s.t.Log(whole.Load(), "lists were whole and", refused.Load(), "refused"); refused.Load() == 0 {
			s.t.Error("the memory for lists was never full")
		}
		s.servesEverywhere()
		for i := range 96 { // 300 MiB at each router
			listing.Go(func() {
				if err := list(i, harness.Patience); err != nil {
					s.t.Error("after the crowd:", err)
				}
			})
		}
		listing.Wait()
	})
}
