package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	nodes       = 60_000
	renewalRate = nodes / 10
)

// renewals are how the nodes' liveness leases fared.
type renewals struct {
	perSecond float64
	failed    int
	p99       time.Duration
}

// renew writes the nodes' leases on a fixed schedule, and times each from when it was due.
func renew(ctx context.Context, f *fixture, conns []*rpc.Conn, length time.Duration) renewals {
	var latencies []time.Duration // of those that have ended; callTimeout for a failure
	var r renewals
	var calls sync.WaitGroup
	var mu sync.Mutex
	end := func(due time.Time, ok bool) {
		mu.Lock()
		defer mu.Unlock()
		if ok {
			latencies = append(latencies, time.Since(due))
		} else {
			r.failed, latencies = r.failed+1, append(latencies, callTimeout)
		}
		calls.Done()
	}
	sent := 0
	actor.Steady(0, length, renewalRate).Run(ctx, time.Now(), func(requests int64, _ time.Duration) { calls.Add(int(requests)) }, func(due time.Time) {
		put := appendPut(nil, fmt.Appendf(nil, "/registry/leases/kube-node-lease/node-%d", sent%nodes), f.value(sent))
		if !conns[sent%len(conns)].Go(pb.KV_Put_FullMethodName, put, callTimeout, func(_ []byte, st *status.Status) { end(due, st == nil) }) {
			end(due, false)
		}
		sent++
	})
	if calls.Wait(); sent > 0 {
		r.perSecond, r.p99 = float64(sent-r.failed)/length.Seconds(), quantile(latencies, 0.99)
	}
	return r
}
