package actor

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/pause"
)

// A quirk is something that the test's store does to one write in quirkEvery, once it is armed.
type quirk string

const quirkEvery = 7

// These are a store's right.
const (
	none            quirk = "none"
	refuses         quirk = "refuses"
	timesOut        quirk = "times out without applying"
	timesOutApplied quirk = "times out after applying"
	breaksStream    quirk = "breaks the stream"
	compacts        quirk = "compacts under a watch"
)

// These are wrong.
const (
	appliesRefused quirk = "applies a refused write"
	losesWrite     quirk = "loses an acknowledged write"
	appliesTwice   quirk = "applies a write twice"
	wrongRevision  quirk = "acknowledges another revision"
	ignoresCompare quirk = "ignores comparisons"
	dropsEvent     quirk = "drops an event"
	dropsUpdate    quirk = "drops every update's event"
	repeatsEvent   quirk = "repeats an event"
	corruptsEvent  quirk = "corrupts an event"
	deletesKey     quirk = "deletes a key unasked"
)

// These befall gets. The first two are a store's right.
const (
	refusesGet  quirk = "refuses a get"
	failsGet    quirk = "times a get out"
	staleGet    quirk = "gets the version before"
	missesKey   quirk = "gets nothing"
	staleValue  quirk = "gets the value before"
	staleHeader quirk = "gets at an old revision"
)

// store is as much of etcd as the actors use.
type store struct {
	pb.UnimplementedKVServer
	pb.UnimplementedWatchServer
	pb.UnimplementedLeaseServer

	mu           sync.Mutex
	quirk        quirk
	writes, gets int
	keys         map[string]*mvccpb.KeyValue
	history      []*mvccpb.Event // the event of revision r is at r-2
}

func startStore(t *testing.T) (*store, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s, server := &store{keys: map[string]*mvccpb.KeyValue{}}, grpc.NewServer()
	pb.RegisterKVServer(server, s)
	pb.RegisterWatchServer(server, s)
	pb.RegisterLeaseServer(server, s)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return s, listener.Addr().String()
}

func (s *store) arm(q quirk) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.quirk = q
}

func (s *store) header() *pb.ResponseHeader {
	return &pb.ResponseHeader{Revision: int64(len(s.history)) + 1}
}

// apply puts the value, or deletes the key if there is none.
func (s *store) apply(key, value []byte) {
	kv := &mvccpb.KeyValue{Key: key, Value: value, ModRevision: s.header().Revision + 1, Version: s.keys[string(key)].GetVersion() + 1}
	event := &mvccpb.Event{Kv: kv, PrevKv: s.keys[string(key)]}
	s.keys[string(key)] = kv
	if value == nil {
		event.Type = mvccpb.Event_DELETE
		delete(s.keys, string(key))
	}
	s.history = append(s.history, event)
}

func (s *store) Txn(_ context.Context, r *pb.TxnRequest) (*pb.TxnResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key, value := r.Compare[0].Key, r.Success[0].GetRequestPut().GetValue()
	if held := s.keys[string(key)]; held.GetModRevision() != r.Compare[0].GetModRevision() && s.quirk != ignoresCompare {
		if len(r.Failure) == 0 {
			return &pb.TxnResponse{Header: s.header()}, nil
		}
		found := &pb.RangeResponse{}
		if held != nil {
			found.Kvs = append(found.Kvs, held)
		}
		return &pb.TxnResponse{Header: s.header(), Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponseRange{ResponseRange: found}}}}, nil
	}
	q := none
	if s.writes++; s.writes%quirkEvery == 0 {
		q = s.quirk
	}
	if q != refuses && q != timesOut && q != losesWrite {
		s.apply(key, value)
		s.history[len(s.history)-1].Kv.Lease = r.Success[0].GetRequestPut().GetLease()
	}
	response := &pb.TxnResponse{Header: s.header(), Succeeded: true}
	switch q {
	case refuses, appliesRefused:
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	case timesOut, timesOutApplied:
		return nil, rpctypes.ErrGRPCTimeout
	case appliesTwice:
		s.apply(key, value)
	case deletesKey:
		s.apply(key, nil)
	case wrongRevision:
		response.Header.Revision++
	}
	return response, nil
}

func within(key, start, end []byte) bool {
	return string(key) >= string(start) && string(key) < string(end)
}

func (s *store) Range(_ context.Context, r *pb.RangeRequest) (*pb.RangeResponse, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(r.RangeEnd) == 0 {
		return s.get(r.Key)
	}
	response := &pb.RangeResponse{Header: s.header()}
	for _, key := range slices.Sorted(maps.Keys(s.keys)) {
		if within([]byte(key), r.Key, r.RangeEnd) {
			response.Kvs = append(response.Kvs, s.keys[key])
			response.Count++
		}
	}
	return response, nil
}

func (s *store) get(key []byte) (*pb.RangeResponse, error) {
	response, kv := &pb.RangeResponse{Header: s.header()}, proto.CloneOf(s.keys[string(key)])
	var before *mvccpb.KeyValue
	if kv != nil {
		before = s.history[kv.ModRevision-2].PrevKv
	}
	s.gets++
	switch now := s.gets%quirkEvery == 0; {
	case s.quirk == refusesGet && now:
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	case s.quirk == failsGet && now:
		return nil, rpctypes.ErrGRPCTimeout
	case s.quirk == missesKey && now:
		kv = nil
	case s.quirk == staleHeader && now:
		response.Header.Revision = 1
	case s.quirk == staleGet && before != nil:
		kv = before
	case s.quirk == staleValue && before != nil:
		kv.Value = before.Value
	}
	if kv != nil {
		response.Kvs, response.Count = []*mvccpb.KeyValue{kv}, 1
	}
	return response, nil
}

func (s *store) LeaseGrant(context.Context, *pb.LeaseGrantRequest) (*pb.LeaseGrantResponse, error) {
	return &pb.LeaseGrantResponse{ID: 1}, nil
}

func (s *store) Watch(stream pb.Watch_WatchServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	create := request.GetCreateRequest()
	err = stream.Send(&pb.WatchResponse{Created: true})
	for next, sent := create.StartRevision, 0; err == nil && pause.For(stream.Context(), 5*time.Millisecond); {
		s.mu.Lock()
		events, armed := s.history[next-2:], s.quirk
		s.mu.Unlock()
		next += int64(len(events))
		for _, event := range events {
			if !within(event.Kv.Key, create.Key, create.RangeEnd) {
				continue
			}
			q, response := none, &pb.WatchResponse{Events: []*mvccpb.Event{proto.CloneOf(event)}}
			if !create.PrevKv {
				response.Events[0].PrevKv = nil
			}
			if sent++; sent%quirkEvery == 0 {
				q = armed
			}
			if armed == dropsUpdate && event.PrevKv != nil {
				q = dropsEvent
			}
			switch q {
			case breaksStream:
				return rpctypes.ErrGRPCLeaderChanged
			case compacts:
				return stream.Send(&pb.WatchResponse{Canceled: true, CompactRevision: next})
			case dropsEvent:
				response = &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: event.Kv.ModRevision}}
			case repeatsEvent:
				response.Events = append(response.Events, event)
			case corruptsEvent:
				response.Events[0].Kv.Value = append([]byte("x"), event.Kv.Value...)
			}
			err = stream.Send(response)
		}
	}
	return err
}
