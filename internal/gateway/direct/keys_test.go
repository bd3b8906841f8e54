package direct

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/protobuf/proto"
	"k8s.io/apimachinery/pkg/runtime/schema"

	"example.com/keyspace.git/internal/gateway/clearance"
	"example.com/keyspace.git/internal/gateway/encryption"
	"example.com/keyspace.git/internal/gateway/store"
	"example.com/keyspace.git/internal/wire/rpc"
)

// A swapShard takes gets, swaps and grants. A lease's ID is its TTL.
type swapShard struct {
	mu       sync.Mutex
	revision int64
	kvs      map[string]*mvccpb.KeyValue
}

func (s *swapShard) open(t *testing.T) *store.Shard {
	s.kvs = map[string]*mvccpb.KeyValue{}
	router := rpc.NewServer(rpc.ServerOptions{})
	serve(t, s, router, pb.KV_Range_FullMethodName, func(r *pb.RangeRequest) proto.Message {
		if kv := s.kvs[string(r.Key)]; kv != nil {
			return &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{kv}}
		}
		return new(pb.RangeResponse)
	})
	serve(t, s, router, pb.KV_Txn_FullMethodName, func(r *pb.TxnRequest) proto.Message {
		s.revision++
		put := r.Success[0].GetRequestPut()
		holds := s.kvs[string(put.Key)].GetModRevision() == r.Compare[0].GetModRevision()
		if holds {
			s.kvs[string(put.Key)] = &mvccpb.KeyValue{Key: put.Key, Value: put.Value, Lease: put.Lease, ModRevision: s.revision}
		}
		return &pb.TxnResponse{Header: &pb.ResponseHeader{Revision: s.revision}, Succeeded: holds}
	})
	serve(t, s, router, pb.Lease_LeaseGrant_FullMethodName, func(r *pb.LeaseGrantRequest) proto.Message {
		return &pb.LeaseGrantResponse{ID: r.TTL, TTL: r.TTL}
	})
	return connect(t, router)
}

func serve[R any](t *testing.T, s *swapShard, router *rpc.Server, method string, answer func(*R) proto.Message) {
	router.Unary(method, func(call *rpc.Call) {
		s.mu.Lock()
		defer s.mu.Unlock()
		request := new(R)
		err := proto.Unmarshal(call.Body(), any(request).(proto.Message))
		reply, replyErr := proto.Marshal(answer(request))
		if err != nil || replyErr != nil {
			t.Error(err, replyErr)
		}
		call.Reply(reply)
	})
}

func staticKey(t *testing.T, cipher, name string) *encryption.Key {
	const form = "---\n{apiVersion: apiserver.config.k8s.io/v1, kind: EncryptionConfiguration, resources: [{resources: [events], providers: [{%s: {keys: [{name: %s, secret: MDEyMzQ1Njc4OWFiY2RlZg==}]}}]}]}"
	path, events := filepath.Join(t.TempDir(), "file"), clearance.Events.WithGroup()
	err := os.WriteFile(path, fmt.Appendf(nil, form, cipher, name), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	keys, err := encryption.Open(t.Context(), path, []schema.GroupResource{events}, slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	key, err := keys.Key(events)
	if err != nil {
		t.Fatal(err)
	}
	return key
}

// An askedServer is an apiserver that only says that it was asked.
type askedServer struct {
	clearance.APIServer
	asked func()
}

func (s askedServer) Ask(context.Context, string, string, string, []byte, any) error {
	s.asked()
	return nil
}

func TestATrialsValueExpiresIfItsGatewayDies(t *testing.T) {
	shard := new(swapShard).open(t)
	p := &probe{table: &table{shard: shard}, key: staticKey(t, "aescbc", "a"), stored: store.Copy{Value: []byte("plain")}, storedBytes: []byte("theirs")}
	var secondsInTrial int64
	p.server = askedServer{asked: func() { _, secondsInTrial, _ = shard.Get(p.storeKey()) }}
	err := p.readsOwnValue(t.Context())
	if err != nil || secondsInTrial < 1 || secondsInTrial > 10 {
		t.Errorf("the trial's value had a TTL of %d s: %v", secondsInTrial, err)
	}
	if after, _, err := shard.Get(p.storeKey()); string(after.Value) != "theirs" {
		t.Errorf("after the trial the store has %q: %v", after.Value, err)
	}
}

func TestAnAESGCMKeyThatEventsHaveWornOutIsRefused(t *testing.T) {
	const first = 5 << 32
	unified, worn := new(swapShard).open(t), staticKey(t, "aesgcm", "a")
	for _, c := range []struct {
		key      *encryption.Key
		revision int64
		want     error
	}{
		{worn, first, nil},
		{worn, first + 1<<30, nil},
		{worn, first + 1<<31, errWornKey},
		{staticKey(t, "aesgcm", "rotated"), first + 1<<31, nil},
		{staticKey(t, "aescbc", "a"), first, nil},
		{staticKey(t, "aescbc", "a"), first + 1<<40, nil},
		{nil, first + 1<<40, nil},
	} {
		if err := checkWear(t.Context(), unified, c.key, c.revision); !errors.Is(err, c.want) {
			t.Errorf("after %d writes: %v, want %v", c.revision-first, err, c.want)
		}
	}
}
