package migrate

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
)

func TestVersionsThatAreOutOfReachAreRefused(t *testing.T) {
	l := &line{through: 10, pending: map[string]keyValue{
		"/new": {Key: []byte("/new"), Create: 11, Mod: 20, Version: 5},
		"/old": {Key: []byte("/old"), Create: 1, Mod: 21, Version: 2 * maxCounts},
	}}
	if _, err := l.countsFor(map[string]keyValue{"/old": {Version: 1}}); err == nil || !strings.Contains(err.Error(), `"/old"`) {
		t.Errorf("got %v", err)
	}
	c, err := l.countsFor(map[string]keyValue{"/new": {Version: 9}, "/old": {Version: 2*maxCounts - 8}})
	if err != nil || c.uncreated["/new"] != 3 || c.due["/old"] != 7 {
		t.Errorf("with most of the puts made, got %+v and %v", c, err)
	}
}

// A loneWrites stands for an empty etcd, and counts the Txns with puts that were not sent together with other turns.
type loneWrites struct {
	pb.KVClient
	atomic.Int64
}

func (*loneWrites) Range(context.Context, *pb.RangeRequest, ...grpc.CallOption) (*pb.RangeResponse, error) {
	return &pb.RangeResponse{Header: &pb.ResponseHeader{}}, nil
}

func (w *loneWrites) Txn(_ context.Context, txn *pb.TxnRequest, _ ...grpc.CallOption) (*pb.TxnResponse, error) {
	if txn.Success[0].GetRequestPut() != nil {
		w.Add(1)
	}
	return &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: true}, nil
}

func TestKeysThatArePutThreeTimesInARowShareTheirWaitsForEtcd(t *testing.T) {
	var lone loneWrites
	l := &line{to: &etcd{Client: &clientv3.Client{KV: clientv3.NewKVFromKVClient(&lone, nil)}}, pending: map[string]keyValue{}}
	for i := range int64(100) {
		key := fmt.Sprint("/jobs/", i)
		l.pending[key] = keyValue{Key: []byte(key), Create: 3*i + 1, Mod: 3*i + 3, Version: 3}
	}
	c, err := l.countsFor(nil)
	if err != nil {
		t.Fatal(err)
	}
	turns := c.asTurns(l.turns())
	if n := c.admit(turns); n != 300 || len(turns) != n || len(c.due) > 0 {
		t.Fatalf("%d of %d turns are admitted, and %v are due", n, len(turns), c.due)
	}
	for i, puts := range turns {
		if len(puts) != 1 || string(puts[0].Key) != fmt.Sprint("/jobs/", i/3) || puts[0].Version != int64(i%3+1) {
			t.Fatalf("turn %d is %+v", i, puts)
		}
	}
	if err := l.order(t.Context()); err != nil || lone.Load() > 0 {
		t.Errorf("the ordering made %d writes on their own, and returned %v", lone.Load(), err)
	}
}

func TestKeysThatChangeLongAfterTheirCreationGetTheirVersionsSideBySide(t *testing.T) {
	const keys = 100
	l := &line{pending: map[string]keyValue{}}
	for i := range int64(keys) {
		key := fmt.Sprint("/jobs/", i)
		l.pending[key] = keyValue{Key: []byte(key), Create: i + 1, Mod: 2*keys + i + 1, Version: 3}
	}
	c, err := l.countsFor(nil)
	if err != nil {
		t.Fatal(err)
	}
	if turns := c.asTurns(l.turns()); len(turns) != 2*keys || c.admit(turns) != keys || len(c.due) != keys {
		t.Errorf("there are %d turns, and %d keys have puts due", len(turns), len(c.due))
	}
}

func TestWideTxnsThatAreRepeatedShareTheirWaitsForEtcd(t *testing.T) {
	const txns = 10
	for _, c := range []struct{ width, versions int64 }{{64, 34}, {128, 34}, {16, 34}, {8, 34}, {1, 34}, {64, 3}} {
		l := &line{pending: map[string]keyValue{}}
		for i := range txns * c.width {
			key, created := fmt.Sprint("/jobs/", i), i/c.width*c.versions+1
			l.pending[key] = keyValue{Key: []byte(key), Create: created, Mod: created + c.versions - 1, Version: c.versions}
		}
		counts, err := l.countsFor(nil)
		if err != nil {
			t.Fatal(err)
		}
		var waits, puts int64
		for rest := counts.asTurns(l.turns()); len(rest) > 0; waits++ {
			n := counts.admit(rest[:fitTogether(rest)])
			for _, taken := range rest[:n] {
				puts += int64(len(taken))
			}
			if rest = rest[n:]; n == 0 { // makeDue sends its puts side by side
				for _, lacks := range counts.due {
					puts += lacks
				}
				clear(counts.due)
			}
		}
		if waits > 3*txns || puts != txns*c.width*c.versions {
			t.Errorf("%d Txns of %d keys, each made %d times, take %d puts and %d waits in a row", txns, c.width, c.versions, puts, waits)
		}
	}
}
