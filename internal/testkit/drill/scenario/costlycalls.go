package scenario

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"example.com/keyspace.git/internal/testkit/drill/actor"
	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/wire/pause"
)

// The requests of the costly loads.

const (
	leaseValueBytes, podBytes = 540, 7000
	largestValue              = 1_500_000
	listedValues, listedBytes = 100, 100_000 // of a long list
)

func offenderKey(p *plan.Plan, r plan.Resource) []byte {
	return []byte(p.NamespacePrefix(r, "offender") + "x")
}

func everyLease(p *plan.Plan) *pb.RangeRequest { return everyKey(p.NodeLeasePrefix()) }

func everyKey(prefix string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(prefix), RangeEnd: client.PrefixEnd(prefix)}
}

func putOp(key, value []byte) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key, Value: value}}}
}

func rangeOp(r *pb.RangeRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: r}}
}

// swap is kube-apiserver's transaction: it does op if the key is at that revision, and otherwise reads it.
func swap(key []byte, revision int64, op *pb.RequestOp) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key, Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}},
		Success: []*pb.RequestOp{op}, Failure: []*pb.RequestOp{rangeOp(&pb.RangeRequest{Key: key})},
	}
}

func repeatTxn(request *pb.TxnRequest) call {
	return func(ctx context.Context, s actor.Store, _ int) error {
		_, err := s.Txn(ctx, request)
		return err
	}
}

func repeatRange(request *pb.RangeRequest) call {
	return func(ctx context.Context, s actor.Store, _ int) error {
		_, err := s.Range(ctx, request)
		return err
	}
}

// storeValues puts n values of a size, and tells stored of each one's revision if that is not nil.
// A small machine may ask for some to be sent later.
func storeValues(p *plan.Plan, n, bytes int, key func(i int) []byte, stored func(i int, revision int64)) setup {
	const tries = 10
	return func(ctx context.Context, s actor.Store) error {
		return actor.Each(n, 8, func(i int) error {
			request := &pb.PutRequest{Key: key(i), Value: noise(p, -1-i, bytes)}
			put, err := s.Put(ctx, request)
			for try := 1; try < tries && errors.Is(rpctypes.Error(err), rpctypes.ErrTooManyRequests) && pause.For(ctx, time.Second); try++ {
				put, err = s.Put(ctx, request)
			}
			if err != nil {
				return fmt.Errorf("put %s: %w", key(i), err)
			}
			if stored != nil {
				stored(i, put.GetHeader().GetRevision())
			}
			return nil
		})
	}
}

// noise returns value n, which no store can pack.
func noise(p *plan.Plan, n, bytes int) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], p.Seed)
	binary.LittleEndian.PutUint64(seed[8:], uint64(n))
	value := make([]byte, bytes)
	_, _ = rand.NewChaCha8(seed).Read(value) // it cannot fail
	return value
}

func creates(bytes int, name func(p *plan.Plan, n int) string) func(*plan.Plan) (setup, call) {
	return func(p *plan.Plan) (setup, call) {
		return nil, func(ctx context.Context, s actor.Store, n int) error {
			key := []byte(name(p, n))
			request := swap(key, 0, putOp(key, noise(p, n, bytes)))
			request.Failure = nil
			return repeatTxn(request)(ctx, s, n)
		}
	}
}

func smallPuts(r plan.Resource) func(*plan.Plan) (setup, call) {
	return creates(leaseValueBytes, func(p *plan.Plan, n int) string { return fmt.Sprint(p.NamespacePrefix(r, "bystander"), n) })
}

func sortedReads(p *plan.Plan) (setup, call) {
	request := everyLease(p)
	request.Limit, request.SortTarget, request.SortOrder = 1, pb.RangeRequest_MOD, pb.RangeRequest_DESCEND
	return nil, repeatRange(request)
}

func putsWithLists(p *plan.Plan) (setup, call) {
	return nil, repeatTxn(&pb.TxnRequest{Success: []*pb.RequestOp{putOp(offenderKey(p, plan.Leases), nil), rangeOp(everyLease(p))}})
}

func rangeCompares(p *plan.Plan) (setup, call) {
	all := everyLease(p)
	request := swap(all.Key, 0, putOp(offenderKey(p, plan.Leases), nil))
	request.Compare[0].RangeEnd, request.Compare[0].Result, request.Failure = all.RangeEnd, pb.Compare_GREATER, nil
	return nil, repeatTxn(request)
}

func staleSwaps(p *plan.Plan) (setup, call) {
	key := offenderKey(p, plan.Leases)
	return storeValues(p, 1, largestValue, func(int) []byte { return key }, nil), repeatTxn(swap(key, 1, putOp(key, nil)))
}

func hotSwaps(p *plan.Plan) (setup, call) {
	key := []byte(p.BesideNodeLeases())
	return storeValues(p, 1, 400, func(int) []byte { return key }, nil), repeatTxn(swap(key, 1, putOp(key, nil)))
}

func largeGets(p *plan.Plan) (setup, call) {
	key := []byte(p.BesideNodeLeases())
	return storeValues(p, 1, largestValue, func(int) []byte { return key }, nil), repeatRange(&pb.RangeRequest{Key: key})
}

func puts(bytes int) func(*plan.Plan) (setup, call) {
	return func(p *plan.Plan) (setup, call) {
		return nil, repeatTxn(&pb.TxnRequest{Success: []*pb.RequestOp{putOp([]byte(p.BesideNodeLeases()), noise(p, 0, bytes))}})
	}
}

// packedRewrites stores its value during the run, when the shard has learnt a dictionary.
func packedRewrites(p *plan.Plan) (setup, call) {
	key := offenderKey(p, plan.Leases)
	_, rewrite := rewrites(plan.Leases, 0)(p)
	var store sync.Once
	return nil, func(ctx context.Context, s actor.Store, n int) (err error) {
		store.Do(func() {
			_, err = s.Put(ctx, &pb.PutRequest{Key: key, Value: slices.Repeat(noise(p, 0, 50), largestValue/50)})
		})
		return cmp.Or(err, rewrite(ctx, s, n))
	}
}

// comparesOfDeleted names a range that has no keys, but much history.
func comparesOfDeleted(p *plan.Plan) (setup, call) {
	const keys, perTxn = 200_000, 100
	all := everyKey(string(offenderKey(p, plan.Leases)))
	request := swap(all.Key, 0, putOp(all.RangeEnd, nil))
	request.Compare[0].RangeEnd = all.RangeEnd
	request.Compare = slices.Repeat(request.Compare, perTxn)
	return func(ctx context.Context, s actor.Store) error {
		err := actor.Each(int(keys*size(p))/perTxn, 8, func(txn int) error {
			var batch pb.TxnRequest
			for i := range perTxn {
				batch.Success = append(batch.Success, putOp(fmt.Append(slices.Clone(all.Key), txn*perTxn+i), nil))
			}
			return repeatTxn(&batch)(ctx, s, 0)
		})
		if err == nil {
			_, err = s.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: all.Key, RangeEnd: all.RangeEnd})
		}
		return err
	}, repeatTxn(request)
}

func rewrites(r plan.Resource, bytes int) func(*plan.Plan) (setup, call) {
	return func(p *plan.Plan) (setup, call) {
		key := offenderKey(p, r)
		return storeValues(p, 1, bytes, func(int) []byte { return key }, nil), func(ctx context.Context, s actor.Store, _ int) error {
			_, err := s.Put(ctx, &pb.PutRequest{Key: key, IgnoreValue: true})
			return err
		}
	}
}

func grants(*plan.Plan) (setup, call) {
	return nil, func(ctx context.Context, s actor.Store, _ int) error {
		_, err := s.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: int64(plan.EventTTL / time.Second)})
		return err
	}
}

// longList returns what stores a tenant's long list, and the request for it.
func longList(p *plan.Plan, tenant string, values, bytes int, stored func(int, int64)) (setup, *pb.RangeRequest) {
	prefix := p.NamespacePrefix(plan.ConfigMaps, tenant)
	return storeValues(p, values, bytes, func(i int) []byte { return fmt.Append(nil, prefix, i) }, stored), everyKey(prefix)
}

func lists(p *plan.Plan) (setup, call) {
	store, request := longList(p, "bystander", listedValues/4, listedBytes, nil)
	return store, repeatRange(request)
}

// sendOnly sends a call's one message, and reads nothing.
func sendOnly(ctx context.Context, s actor.Store, method string, stream bool, message any) error {
	opened, err := s.NewStream(ctx, &grpc.StreamDesc{ClientStreams: stream, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	return opened.SendMsg(message)
}

func unreadLists(p *plan.Plan) (setup, call) {
	store, request := longList(p, "offender", listedValues, listedBytes, nil)
	return store, func(ctx context.Context, s actor.Store, _ int) error {
		return sendOnly(ctx, s, pb.KV_Range_FullMethodName, false, request)
	}
}

func unreadWatches(p *plan.Plan) (setup, call) {
	revisions := make([]int64, listedValues) // more than a router keeps
	store, all := longList(p, "offender", len(revisions), largestValue, func(i int, revision int64) { revisions[i] = revision })
	return store, func(ctx context.Context, s actor.Store, n int) error {
		return sendOnly(ctx, s, pb.Watch_Watch_FullMethodName, true, &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{
			CreateRequest: &pb.WatchCreateRequest{Key: all.Key, RangeEnd: all.RangeEnd, StartRevision: revisions[n%len(revisions)]},
		}})
	}
}

func podOfDeployment(p *plan.Plan, n int) string {
	return fmt.Sprint(p.NamespacePrefix(plan.Pods, "offender"), "web-", n)
}

// podDeletions deletes pods as Kubernetes does: it first adds a deletionTimestamp and a grace period to each.
func podDeletions(p *plan.Plan) (setup, call) {
	const addedBytes = 24
	revisions, key := make([]int64, bystanderCalls(p)), func(n int) []byte { return []byte(podOfDeployment(p, -1-n)) }
	store := storeValues(p, len(revisions), podBytes, key, func(i int, revision int64) { revisions[i] = revision })
	return store, func(ctx context.Context, s actor.Store, n int) error {
		revision, marked := revisions[n], noise(p, -1-n, podBytes+addedBytes)
		for _, op := range []*pb.RequestOp{putOp(key(n), marked), {Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: key(n)}}}} {
			response, err := s.Txn(ctx, swap(key(n), revision, op))
			if err != nil {
				return err
			} else if !response.Succeeded {
				return errors.New("the pod had changed")
			}
			revision = response.GetHeader().GetRevision()
		}
		return nil
	}
}
