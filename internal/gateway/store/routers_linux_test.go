package store

import (
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

// Linux reaches 127.0.0.2 from 127.0.0.1, so that address stands for another machine.
func TestCallsLeaveTheMachineOnlyWhileItsRoutersAreSilent(t *testing.T) {
	var frozen atomic.Bool
	var calls [2]atomic.Int32 // at this machine's router, and at the other's
	made := 0
	shard := openRoutersAt(t, []string{"127.0.0.1", "127.0.0.2"}, func(router *rpc.Server) {
		own := made
		made++
		router.Unary(pb.KV_Txn_FullMethodName, func(call *rpc.Call) {
			calls[own].Add(1)
			if own == 1 || !frozen.Load() {
				call.Reply(etcdwire.AppendHeader(nil, 1, 1, 9, 1), etcdwire.AppendInt(nil, 2, 1))
			}
		})
	})
	for range 100 { // neither owes an answer, so neither can be silent
		if chosen, _ := choose(shard.routers); chosen != &shard.routers[0] {
			t.Fatal("another machine's router was chosen beside an idle one on this machine")
		}
	}

	frozen.Store(true)
	ended := make(chan error, 1)
	began := time.Now()
	shard.SwapUrgently(t.Context(), "a", 5, []byte("renewed"), func(_ int64, err error) { ended <- err })
	if err := <-ended; err != nil || calls[1].Load() != 1 || time.Since(began) < localSilence {
		t.Errorf("beside a frozen router, a swap ended after %v with %v, and %d calls to the other machine", time.Since(began), err, calls[1].Load())
	}
}
