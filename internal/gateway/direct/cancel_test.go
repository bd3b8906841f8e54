package direct

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

func TestAWriteIsCanceledAtTheStoreBeforeItIsLost(t *testing.T) {
	for _, timeout := range []time.Duration{0, time.Second} { // without one, the caller hangs up
		t.Run(fmt.Sprint(timeout), func(t *testing.T) {
			router, swaps := rpc.NewServer(rpc.ServerOptions{}), make(chan *rpc.Call, 1)
			router.Unary(pb.KV_Txn_FullMethodName, func(call *rpc.Call) { swaps <- call })
			router.Unary(pb.KV_Range_FullMethodName, func(call *rpc.Call) { call.Reply(etcdwire.AppendHeader(nil, 1, 1, 9, 1)) })
			events := &table{shard: connect(t, router)}
			ctx, hangUp := context.WithCancel(t.Context())
			defer hangUp()
			d, outcome, began := &Writer{tables: map[clearance.Resource]*table{clearance.Events: events}}, make(chan Outcome, 1), time.Now()
			d.Write(ctx, Request{target: target{clearance.CreateEvent, "shop", ""}, options: options{"application/json", "kubelet", true, timeout}},
				[]byte(`{"apiVersion":"v1","kind":"Event","metadata":{"name":"e"},"involvedObject":{"namespace":"shop","name":"web"}}`),
				func(o Outcome, _ apicall.Answer) { outcome <- o })
			swap := <-swaps
			if timeout == 0 {
				hangUp()
			}
			if got := <-outcome; got != Lost || time.Since(began) >= store.Timeout {
				t.Errorf("the outcome is %d, after %v", got, time.Since(began))
			}
			if _, _, err := events.shard.Get("shop/e"); err != nil || !swap.Canceled() {
				t.Errorf("a later read ended with %v, and the router still waits to write", err)
			}
		})
	}
}
