package store

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

// The first router answers only after the second has, if at all.
func TestAnUrgentSwapPassesASilentRouter(t *testing.T) {
	header := etcdwire.AppendHeader(nil, 1, 1, 9, 1)
	fail := func(err error) func(*rpc.Call) { return func(c *rpc.Call) { c.Fail(status.Convert(err), 0) } }
	stored, overtaken := func(c *rpc.Call) { c.Reply(header, etcdwire.AppendInt(nil, 2, 1)) }, func(c *rpc.Call) { c.Reply(header) }
	frozen, busy, timedOut := func(*rpc.Call) {}, fail(rpctypes.ErrGRPCRequestTooManyRequests), fail(rpctypes.ErrGRPCTimeout)
	ours, others := Copy{[]byte("ours"), 7}, Copy{[]byte("other"), 7}
	for name, c := range map[string]struct {
		first, second func(*rpc.Call)
		holds         Copy
		revision      int64
		inDoubt       bool
	}{
		"the second is applied":        {frozen, stored, ours, 9, false},
		"the first was applied":        {frozen, overtaken, ours, 7, false},
		"the first answers late":       {stored, busy, ours, 9, false},
		"another writer came before":   {overtaken, overtaken, others, 0, false},
		"another may have come after":  {timedOut, overtaken, others, 0, true},
		"the second may be applied":    {overtaken, timedOut, ours, 0, true},
		"neither is taken":             {busy, busy, others, 0, false},
		"a stale copy is the same one": {overtaken, overtaken, Copy{ours.Value, 4}, 0, false},
	} {
		t.Run(name, func(t *testing.T) {
			var held atomic.Pointer[rpc.Call]
			shard := openRouters(t, func(router *rpc.Server) {
				router.Unary(pb.KV_Txn_FullMethodName, func(call *rpc.Call) {
					if !held.CompareAndSwap(nil, call) {
						c.second(call)
						c.first(held.Load())
					}
				})
				router.Unary(pb.KV_Range_FullMethodName, func(call *rpc.Call) {
					call.Reply(header, (&etcdwire.KeyValue{Key: []byte("a"), Value: c.holds.Value, Mod: c.holds.Revision}).Append(nil, 2))
				})
			})
			ended := make(chan struct{})
			shard.SwapUrgently(t.Context(), "a", 5, ours.Value, func(revision int64, err error) {
				defer close(ended)
				if revision != c.revision || InDoubt(err) != c.inDoubt {
					t.Errorf("it ended at revision %d, with %v", revision, err)
				}
			})
			<-ended
		})
	}
}

func TestBothTriesOfASwapAreCanceledAndTheirRoutersStaySilent(t *testing.T) {
	swaps := make(chan context.Context, 2)
	shard := openRouters(t, func(router *rpc.Server) {
		router.Unary(pb.KV_Txn_FullMethodName, func(call *rpc.Call) { swaps <- call.Context() })
		router.Unary(pb.KV_Range_FullMethodName, func(*rpc.Call) {})
	})
	ctx, cancel := context.WithCancel(t.Context())
	ended, began := make(chan error, 1), time.Now()
	shard.SwapUrgently(ctx, "a", 5, nil, func(_ int64, err error) { ended <- err })
	first, second := <-swaps, <-swaps
	cancel()
	<-first.Done()
	<-second.Done()
	if err := <-ended; !InDoubt(err) || time.Since(began) >= Timeout {
		t.Errorf("it ended with %v, after %v", err, time.Since(began))
	}
	if !shard.routers[0].SilentFor(longSilence) && !shard.routers[1].SilentFor(longSilence) {
		t.Error("the cancellation counted as an answer")
	}
}

func TestASwapWhoseCallerHasLeftWaitsForNoTTLLease(t *testing.T) {
	shard := openRouters(t, func(router *rpc.Server) { router.Unary(pb.Lease_LeaseGrant_FullMethodName, func(*rpc.Call) {}) })
	shard.SetTTL(3600)
	ctx, cancel := context.WithCancel(t.Context())
	ended, began := make(chan error, 1), time.Now()
	shard.Swap(ctx, "a", 0, nil, func(_ int64, err error) { ended <- err })
	cancel()
	if err := <-ended; err == nil || InDoubt(err) || time.Since(began) >= Timeout {
		t.Errorf("it ended with %v, after %v", err, time.Since(began))
	}
}

func TestReadsAndGrantsPassASilentRouter(t *testing.T) {
	await := func(read func(context.Context, string, func(Copy, error))) error {
		ended := make(chan error, 1)
		read(t.Context(), "a", func(_ Copy, err error) { ended <- err })
		return <-ended
	}
	for name, call := range map[string]func(*Shard) error{
		"peek":  func(s *Shard) error { return await(s.Peek) },
		"read":  func(s *Shard) error { return await(s.Read) },
		"grant": func(s *Shard) error { _, err := s.grant(60); return err },
	} {
		var held atomic.Bool
		answerTheSecond := func(call *rpc.Call) {
			if held.Swap(true) {
				call.Reply(etcdwire.AppendInt(nil, 2, 1))
			}
		}
		if err := call(openRouters(t, func(router *rpc.Server) {
			router.Unary(pb.KV_Range_FullMethodName, answerTheSecond)
			router.Unary(pb.Lease_LeaseGrant_FullMethodName, answerTheSecond)
		})); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func openRouters(t *testing.T, script func(*rpc.Server)) *Shard {
	return openRoutersAt(t, []string{"127.0.0.1", "127.0.0.1"}, script)
}

// openRoutersAt takes two hosts.
func openRoutersAt(t *testing.T, hosts []string, script func(*rpc.Server)) *Shard {
	var addresses []string
	for _, host := range hosts {
		listener, err := net.Listen("tcp", host+":0")
		if err != nil {
			t.Fatal(err)
		}
		router := rpc.NewServer(rpc.ServerOptions{})
		script(router)
		go func() { _ = router.Serve(listener) }()
		t.Cleanup(func() { router.Shutdown(t.Context()) })
		addresses = append(addresses, listener.Addr().String())
	}
	shard := Open(t.Context(), addresses, nil, slog.New(slog.DiscardHandler))
	for shard.routers[0].conn.Load() == nil || shard.routers[1].conn.Load() == nil {
		time.Sleep(time.Millisecond)
	}
	return shard
}
