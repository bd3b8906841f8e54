package differential

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/conformance/harness"
)

const maxWatches = 8

// A watchPair is the same watch on both stores, each on a stream of its own.
type watchPair struct {
	request    *pb.WatchCreateRequest
	compacted  int64 // when it was opened
	ours, etcd *watch
	close      context.CancelFunc
}

type watch struct {
	stream    pb.Watch_WatchClient
	isOurs    bool
	responses chan *pb.WatchResponse
	err       error // set before responses is closed
}

func (t *trial) watchOn(ctx context.Context, conn *grpc.ClientConn, request *pb.WatchCreateRequest) *watch {
	if conn == t.ours {
		request = t.numbers.request(request).(*pb.WatchCreateRequest)
	}
	stream, err := pb.NewWatchClient(conn).Watch(ctx)
	if err == nil {
		err = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	}
	if err != nil {
		t.Fatal(err)
	}
	w := &watch{stream: stream, isOurs: conn == t.ours, responses: make(chan *pb.WatchResponse, *requests)}
	go func() {
		defer close(w.responses)
		for {
			var response *pb.WatchResponse
			if response, w.err = stream.Recv(); w.err != nil {
				return
			}
			normalise(response)
			select {
			case w.responses <- response:
			case <-ctx.Done():
				return
			}
		}
	}()
	return w
}

// next returns nil if nothing comes in time.
func (t *trial) next(w *watch, wait time.Duration) *pb.WatchResponse {
	select {
	case response, ok := <-w.responses:
		if !ok {
			t.Fatalf("a watch stream ended: %v", w.err)
		}
		if w.isOurs {
			t.numbers.response(response)
		}
		return response
	case <-time.After(wait):
		return nil
	}
}

func (t *trial) openWatch() {
	if len(t.watches) == maxWatches {
		t.compareWatches()
		for _, old := range t.watches[:min(len(t.watches), maxWatches/2)] {
			old.close()
		}
		t.watches = t.watches[min(len(t.watches), maxWatches/2):]
	}
	request := &pb.WatchCreateRequest{PrevKv: t.OneIn(2), WatchId: t.Int64N(3)}
	request.Key, request.RangeEnd = t.Span()
	request.StartRevision = []int64{0, t.NearRevision(), t.NearRevision(), t.compacted}[t.IntN(4)]
	if t.striped { // where the revision of a later change cannot be foretold
		request.StartRevision = min(request.StartRevision, t.Revision+1)
	}
	if t.OneIn(4) {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_FilterType(t.IntN(2)))
	}
	ctx, cancel := context.WithCancel(t.Context())
	pair := &watchPair{request, t.compacted, t.watchOn(ctx, t.ours, request), t.watchOn(ctx, t.etcd, request), cancel}
	got, want := t.next(pair.ours, harness.Patience), t.next(pair.etcd, harness.Patience)
	if want == nil || !proto.Equal(got, want) {
		t.Fatalf("at revision %d, compacted at %d: watch %v\nours: %v\netcd: %v", t.Revision, t.compacted, request, got, want)
	}
	if want.Canceled {
		t.seen["watch: "+want.CancelReason]++
		cancel()
		return
	}
	t.watches = append(t.watches, pair)
}

// drain returns the events up to the present revision, or the response that ended the watch.
func (t *trial) drain(w *watch) (events []*mvccpb.Event, end *pb.WatchResponse) {
	for deadline := time.Now().Add(harness.Patience); time.Now().Before(deadline); {
		switch response := t.next(w, 5*time.Millisecond); {
		case response == nil:
			// etcd ignores this while the watch lags, so it is sent until it is answered.
			progress := &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}
			if err := w.stream.Send(&pb.WatchRequest{RequestUnion: progress}); err != nil {
				t.Fatal(err)
			}
		case response.Canceled:
			response.Header = nil // etcd leaves its revision 0
			return events, response
		case len(response.Events) > 0:
			if n := len(events); n > 0 && events[n-1].Kv.ModRevision == response.Events[0].Kv.ModRevision {
				t.Fatalf("revision %d was split between responses", events[n-1].Kv.ModRevision)
			}
			events = append(events, response.Events...)
		case response.Header.Revision >= t.Revision:
			return events, nil
		}
	}
	t.Fatalf("a watch did not reach revision %d", t.Revision)
	return nil, nil
}

func (t *trial) compareWatches() {
	t.watches = slices.DeleteFunc(t.watches, func(pair *watchPair) (ended bool) {
		if pair.request.StartRevision > t.Revision {
			return false
		}
		got, gotEnd := t.drain(pair.ours)
		want, wantEnd := t.drain(pair.etcd)
		sameEvent := func(a, b *mvccpb.Event) bool { return proto.Equal(a, b) }
		if !slices.EqualFunc(got, want, sameEvent) || !proto.Equal(gotEnd, wantEnd) {
			t.Fatalf("at revision %d: watch %v, opened when compacted at %d\nours: %v %v\netcd: %v %v",
				t.Revision, pair.request, pair.compacted, got, gotEnd, want, wantEnd)
		}
		t.seen["events"] += len(want)
		if wantEnd != nil {
			t.seen["watch: compacted"]++
			pair.close()
		}
		return wantEnd != nil
	})
}
