package direct

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"path"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	events "k8s.io/api/events/v1"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/objects"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

// A seriesServer is an apiserver that keeps one Event of events.k8s.io, as package objects would write it.
type seriesServer struct {
	clearance.APIServer
	atomicSeries bool
	name         string
	stored       atomic.Pointer[[]byte]
}

func (s *seriesServer) Ask(_ context.Context, method, url, contentType string, body []byte, answer any) error {
	r := objects.Request{Namespace: probeNamespace, Name: path.Base(url), ContentType: contentType, UserAgent: upstream.UserAgent, Body: body, Now: time.Now(), AtomicSeries: s.atomicSeries}
	op := map[string]clearance.Op{http.MethodPost: clearance.CreateSeries, http.MethodPatch: clearance.PatchSeries}[method]
	if method == http.MethodDelete {
		return nil
	}
	write, _ := apply(op, r, store.Copy{Value: *s.stored.Load()})
	s.name = write.Name
	s.stored.Store(&write.Value)
	return json.Unmarshal(write.AppendReply(nil, 2, true), answer)
}

func TestSeriesAreWrittenInTheFormThatWasLastProbed(t *testing.T) {
	apiserver, router, header := new(seriesServer), rpc.NewServer(rpc.ServerOptions{}), etcdwire.AppendHeader(nil, 1, 1, 9, 1)
	apiserver.stored.Store(new([]byte))
	router.Unary(pb.KV_Range_FullMethodName, func(call *rpc.Call) {
		call.Reply(header, (&etcdwire.KeyValue{Key: []byte("any"), Value: *apiserver.stored.Load(), Mod: 2}).Append(nil, 2))
	})
	router.Unary(pb.KV_Txn_FullMethodName, func(call *rpc.Call) { call.Reply(header, etcdwire.AppendInt(nil, 2, 1)) })
	d := &Writer{tables: map[clearance.Resource]*table{clearance.Events: {shard: connect(t, router), copies: newCopies(1 << 20)}}}

	for _, apiserver.atomicSeries = range []bool{false, true, false} {
		err := d.probe(t.Context(), apiserver, events.SchemeGroupVersion.WithResource("events").GroupResource())
		if err != nil {
			t.Fatalf("with atomic series %t: %v", apiserver.atomicSeries, err)
		}
		request := Request{target: target{clearance.PatchSeries, probeNamespace, apiserver.name}, options: options{"application/merge-patch+json", upstream.UserAgent, true, 0}}
		answers := make(chan []byte, 1)
		d.Write(t.Context(), request, []byte(`{"series":{"count":3,"lastObservedTime":"2027-01-08T10:00:00.000000Z"}}`), func(_ Outcome, a apicall.Answer) {
			answers <- bytes.Clone(a.Body)
		})
		answer := <-answers
		if len(answer) == 0 || bytes.Contains(answer, []byte(`"f:series":{}`)) != apiserver.atomicSeries {
			t.Errorf("with atomic series %t, the answer is %q", apiserver.atomicSeries, answer)
		}
	}
}
