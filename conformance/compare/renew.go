package main

import (
	"context"
	"fmt"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

const (
	nodes      = 60_000
	renewEvery = 10 * time.Second / nodes
)

// renewals are how the nodes' liveness leases fared.
type renewals struct {
	perSecond float64
	failed    int
	p99       time.Duration
}

// renew writes the nodes' leases on a fixed schedule, and times each from when it was due.
func renew(ctx context.Context, f *fixture, conns []*rpc.Conn, length time.Duration) renewals {
	latencies := make([]time.Duration, max(1, length/renewEvery)) // 0 for a failure
	var calls sync.WaitGroup
	start := time.Now()
	for i := 0; i < len(latencies) && ctx.Err() == nil; i++ {
		due := start.Add(time.Duration(i) * renewEvery)
		time.Sleep(time.Until(due))
		key := fmt.Appendf(nil, "/registry/leases/kube-node-lease/node-%d", i%nodes)
		put := etcdwire.AppendBytes(etcdwire.AppendBytes(nil, 1, key), 2, []byte(f.value(i)))
		calls.Add(1)
		if !conns[i%len(conns)].Go(pb.KV_Put_FullMethodName, put, callTimeout, func(_ []byte, st *status.Status) {
			if st == nil {
				latencies[i] = time.Since(due)
			}
			calls.Done()
		}) {
			calls.Done()
		}
	}
	calls.Wait()
	var r renewals
	for i, took := range latencies {
		if took == 0 {
			r.failed, latencies[i] = r.failed+1, callTimeout
		}
	}
	r.perSecond, r.p99 = float64(len(latencies)-r.failed)/length.Seconds(), quantile(latencies, 0.99)
	return r
}
