package direct

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

func TestAShardsRefusalStandsUntilAWriteIsStored(t *testing.T) {
	router := rpc.NewServer(rpc.ServerOptions{})
	router.Unary(pb.KV_Txn_FullMethodName, func(call *rpc.Call) { call.Fail(status.Convert(rpctypes.ErrGRPCPermissionDenied), 0) })
	router.Unary(pb.KV_Range_FullMethodName, func(call *rpc.Call) { call.Reply(etcdwire.AppendHeader(nil, 1, 1, 9, 1)) })
	events := &table{shard: connect(t, router)}
	d, outcome := &Writer{tables: map[clearance.Resource]*table{clearance.Events: events}}, make(chan Outcome, 1)
	d.Write(t.Context(), Request{target: target{clearance.CreateEvent, "shop", ""}, options: options{"application/json", "kubelet", true, 0}},
		[]byte(`{"apiVersion":"v1","kind":"Event","metadata":{"name":"e"},"involvedObject":{"namespace":"shop","name":"web"}}`),
		func(o Outcome, _ apicall.Answer) { outcome <- o })
	if got, err := <-outcome, d.refusal(clearance.Events); got != Declined || !errors.Is(err, store.ErrDenied) {
		t.Errorf("the outcome is %d, and the refusal %v", got, err)
	}
	events.refusal.learn(true, nil)
	events.refusal.learn(false, store.ErrDenied)
	if err := d.refusal(clearance.Events); err != nil {
		t.Errorf("while some writes are stored, the refusal is %v", err)
	}
}

func TestOnlyADenialIsReportedLongAfterTheLastRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var passing, denial refusal
		var denialAfterPassing refusal
		denial.learn(false, store.ErrDenied)
		denialAfterPassing.learn(false, store.ErrUnapplied)
		denialAfterPassing.learn(false, store.ErrDenied)
		for range 3 {
			passing.learn(false, store.ErrUnapplied)
			if time.Sleep(40 * time.Second); passing.cause() == nil {
				t.Error("refusals that go on are not reported")
			}
		}
		if time.Sleep(time.Minute); passing.cause() != nil || denial.cause() == nil {
			t.Errorf("it reports %v after a passing refusal, and %v after a denial", passing.cause(), denial.cause())
		}
		if err := denialAfterPassing.cause(); !errors.Is(err, store.ErrDenied) {
			t.Errorf("it reports %v after a passing refusal and then a denial", err)
		}
	})
}
