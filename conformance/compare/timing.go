package main

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// A crowd of callers shares crowdClients clients.
	crowd        = 128
	crowdClients = 8
	// callTimeout is far above any latency that is expected.
	callTimeout = 30 * time.Second
)

// A timing is what was measured of one call on one target.
type timing struct {
	name string
	// median is the latency of a lone caller on an otherwise idle store.
	median time.Duration
	// perSecond is the rate of a crowd, and refused how often it was told to retry.
	perSecond float64
	refused   int
}

func timeCall(ctx context.Context, s *store, t target, c call) (timing, error) {
	nearest, err := t.nearest(ctx)
	if err != nil {
		return timing{}, err
	}
	alone, err := repeat(ctx, s, nearest, c, 1)
	if err != nil {
		return timing{}, err
	}
	together, err := repeat(ctx, s, t.endpoints, c, crowd)
	if err != nil {
		return timing{}, err
	}
	return timing{
		name:      c.name,
		median:    quantile(alone.latencies, 0.5),
		perSecond: float64(len(together.latencies)) / together.elapsed.Seconds(),
		refused:   alone.refused + together.refused,
	}, nil
}

// emptyPools drops grpc-go's buffers, so that the huge ones of one measurement do not slow the next.
func emptyPools() {
	runtime.GC()
	runtime.GC()
}

// quantile sorts its argument.
func quantile(latencies []time.Duration, q float64) time.Duration {
	slices.Sort(latencies)
	return latencies[int(q*float64(len(latencies)))]
}

// A sample holds the steps that succeeded.
type sample struct {
	latencies []time.Duration
	refused   int
	elapsed   time.Duration
}

// repeat has callers make a call over and over, until time or the call's limit is up.
func repeat(ctx context.Context, s *store, endpoints []string, c call, callers int) (sample, error) {
	f := newFixture(c.valueBytes)
	clients := make([]*clientv3.Client, min(callers, crowdClients))
	for i := range clients {
		client, err := s.connect(endpoints)
		if err != nil {
			return sample{}, err
		}
		defer client.Close()
		for range 2 * len(endpoints) { // so that connecting is not timed
			if _, err := client.Get(ctx, f.prefix); err != nil {
				return sample{}, err
			}
		}
		clients[i] = client
	}
	if c.keys > 0 {
		if err := f.storeKeys(ctx, clients[0], c.keys); err != nil {
			return sample{}, err
		}
	}
	if err := f.grantLeases(ctx, clients[0], c.leases); err != nil {
		return sample{}, err
	}

	emptyPools()
	var steps, refused atomic.Int64
	latencies := make([][]time.Duration, callers)
	start := time.Now()
	err := inParallel(ctx, callers, callers, func(ctx context.Context, id int) error {
		step := c.caller(&caller{f, clients[id%len(clients)], id})
		for time.Since(start) < s.duration {
			i := int(steps.Add(1) - 1)
			if c.limit > 0 && i >= c.limit {
				break
			}
			began := time.Now()
			if err := persist(ctx, step, i, &refused); err != nil {
				return err
			}
			latencies[id] = append(latencies[id], time.Since(began))
		}
		return nil
	})
	result := sample{slices.Concat(latencies...), int(refused.Load()), time.Since(start)}
	if err != nil {
		return result, err
	}
	return result, f.clear(ctx, s)
}

// persist takes a step again for as long as the store refuses it.
func persist(ctx context.Context, step step, i int, refused *atomic.Int64) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		if err := step(ctx, i); !errors.Is(err, rpctypes.ErrTooManyRequests) {
			return err
		}
		refused.Add(1)
		time.Sleep(time.Millisecond)
	}
}
