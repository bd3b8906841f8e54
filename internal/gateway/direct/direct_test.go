package direct

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/objects"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

func TestOnlyAWriteThatWasNotAppliedIsTriedAgainOrForwarded(t *testing.T) {
	created, _ := objects.CreateEvent(objects.Request{Namespace: "shop", ContentType: "application/json", UserAgent: "kubelet", Now: time.Now(),
		Body: []byte(`{"apiVersion":"v1","kind":"Event","metadata":{"name":"e"},"count":1,"involvedObject":{"namespace":"shop","name":"web"}}`)})
	header := etcdwire.AppendHeader(nil, 1, 1, 9, 1)
	fail := func(err error) func(*rpc.Call) { return func(c *rpc.Call) { c.Fail(status.Convert(err), 0) } }
	for name, c := range map[string]struct {
		answer func(*rpc.Call)
		want   Outcome
		swaps  int32
	}{
		"stored":     {func(c *rpc.Call) { c.Reply(header, etcdwire.AppendInt(nil, 2, 1)) }, Answered, 1},
		"overtaken":  {func(c *rpc.Call) { c.Reply(header) }, Declined, 2},
		"busy":       {fail(rpctypes.ErrGRPCRequestTooManyRequests), Shed, 1},
		"leaderless": {fail(rpctypes.ErrGRPCNoLeader), Shed, 1},
		"full":       {fail(rpctypes.ErrGRPCNoSpace), Declined, 1},
		"timed out":  {fail(rpctypes.ErrGRPCTimeout), Lost, 1},
		"strange":    {fail(context.Canceled), Lost, 1},
		"garbled":    {func(c *rpc.Call) { c.Reply(nil) }, Lost, 1},
	} {
		t.Run(name, func(t *testing.T) {
			var swaps atomic.Int32
			router := rpc.NewServer(rpc.ServerOptions{})
			router.Unary(pb.KV_Txn_FullMethodName, func(call *rpc.Call) {
				swaps.Add(1)
				c.answer(call)
			})
			router.Unary(pb.KV_Range_FullMethodName, func(call *rpc.Call) {
				call.Reply(header, (&etcdwire.KeyValue{Key: []byte("shop/e"), Value: created.Value, Mod: 2}).Append(nil, 2))
			})
			events := &table{shard: connect(t, router), copies: newCopies(1 << 20)}
			events.copies.put("shop/e", store.Copy{Value: bytes.Clone(created.Value), Revision: 1})
			d := &Writer{tables: map[clearance.Resource]*table{clearance.Events: events}}
			outcome, code, answer := make(chan Outcome, 1), 0, ""
			d.Write(t.Context(), Request{target: target{clearance.PatchEvent, "shop", "e"}, options: options{"application/merge-patch+json", "kubelet", true, 0}}, []byte(`{"count":2}`), func(o Outcome, a apicall.Answer) {
				code, answer = a.Status, string(a.Body)
				outcome <- o
			})
			got, codes := <-outcome, map[Outcome]int{Answered: http.StatusOK, Shed: http.StatusTooManyRequests, Lost: http.StatusGatewayTimeout}
			if got != c.want || swaps.Load() != c.swaps || code != codes[got] || strings.Contains(answer, `"count":2`) != (got == Answered) {
				t.Errorf("the outcome is %d after %d swaps, with the answer %d %q", got, swaps.Load(), code, answer)
			}
		})
	}
}

func connect(t *testing.T, router *rpc.Server) *store.Shard {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = router.Serve(listener) }()
	t.Cleanup(func() { router.Shutdown(t.Context()) })
	shard := store.Open(t.Context(), []string{listener.Addr().String()}, nil, slog.New(slog.DiscardHandler))
	for {
		if _, _, err := shard.Get("any"); err == nil {
			return shard
		}
		time.Sleep(time.Millisecond)
	}
}

func TestANodeWritesOnlyItsOwnLease(t *testing.T) {
	const leases = leasesPath + "kube-node-lease/leases/"
	for _, c := range []struct {
		user, path string
		want       bool
	}{
		{"system:node:a", leases + "a", true},
		{"system:node:a", leases + "b", false},
		{"a", leases + "a", false},
		{"system:node:", leases, false},
		{"system:node:a/status", leases + "a/status", false},
		{"system:node:a", leasesPath + "kube-system/leases/a", false},
	} {
		for _, method := range []string{http.MethodPut, http.MethodGet} {
			if found, ok := targetOf(method, c.path); (ok && found.openTo(c.user)) != c.want {
				t.Errorf("%s, %s %s: not %t", c.user, method, c.path, c.want)
			}
		}
	}
}

func TestCopiesKeepTheLatestWithinTheirRoom(t *testing.T) {
	const room, keys, valueBytes = 4 << 20, 20_000, 1000
	c := newCopies(room)
	for i := range keys {
		c.put(fmt.Sprint(i), store.Copy{Value: make([]byte, valueBytes), Revision: int64(i)})
	}
	kept := 0
	for i := range keys {
		found, ok := c.take(fmt.Sprint(i))
		if _, again := c.take(fmt.Sprint(i)); again || ok && found.Revision != int64(i) || !ok && i >= keys-20 {
			t.Fatalf("copy %d: %t, then %t, of revision %d", i, ok, again, found.Revision)
		}
		kept += len(found.Value)
	}
	if kept > room || kept < room/3 {
		t.Errorf("%d bytes are kept", kept)
	}
}
