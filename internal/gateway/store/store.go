// Package store makes kube-apiserver's calls to one shard, through its routers' ports. So the gateway's writes
// meet the same rules, fair queue and budget as an apiserver's. The only write that is ever sent twice is that of SwapUrgently.
package store

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/rpc"
)

// Timeout bounds a call. It is longer than a router waits for a leader, so a router that lets it pass is taken for lost.
const Timeout = 7 * time.Second

// After these errors nothing was applied. After any other, a write may have been.
var (
	// ErrBusy means that the shard takes no more for now.
	ErrBusy = errors.New("the shard is busy, or has no leader")
	// ErrUnapplied stands for any other reason.
	ErrUnapplied = errors.New("the shard did not take the call")
	// ErrDenied is the ErrUnapplied of a caller that may not use the key.
	ErrDenied = fmt.Errorf("%w: it denies the gateway", ErrUnapplied)

	errNoTTLLease = fmt.Errorf("%w: its TTL lease is gone", ErrUnapplied)
)

// A Shard is safe for concurrent use. Its methods that take a function never wait. They call it once, perhaps before they return, and it must not wait either.
// When their context ends they cancel their calls, send no more, and fail.
type Shard struct {
	routers   []router
	ttl       ttlLeases
	finishers finishers
}

// Open keeps a connection to each of the endpoints until ctx ends. config is nil for plaintext.
func Open(ctx context.Context, endpoints []string, config *tls.Config, log *slog.Logger) *Shard {
	s := &Shard{routers: make([]router, len(endpoints))}
	s.ttl.grant = s.grant
	s.finishers.start(ctx, (runtime.GOMAXPROCS(0)+1)/2)
	for i, address := range endpoints {
		go s.routers[i].keepOpen(ctx, address, config, log)
	}
	return s
}

// A Copy is what a key held at some time. It is zero for a key that was missing.
type Copy struct {
	Value    []byte
	Revision int64 // at which it was written
}

// Peek gives done a copy that may be stale.
func (s *Shard) Peek(ctx context.Context, key string, done func(Copy, error)) {
	s.find(ctx, rangeOf(key, true), done)
}

// Read gives done the present copy.
func (s *Shard) Read(ctx context.Context, key string, done func(Copy, error)) {
	s.find(ctx, rangeOf(key, false), done)
}

func (s *Shard) find(ctx context.Context, request []byte, done func(Copy, error)) {
	s.ask(ctx, pb.KV_Range_FullMethodName, request, func(reply []byte, err error) {
		found, _, err := copyIn(reply, err)
		s.finishers.add(func() { done(found, beforeAnyWrite(err)) })
	})
}

// Get waits for the present copy, and its TTL lease or 0.
func (s *Shard) Get(key string) (found Copy, lease int64, err error) {
	return copyIn(s.await(context.Background(), pb.KV_Range_FullMethodName, rangeOf(key, false)))
}

// GrantedTTL returns the seconds for which a TTL lease was granted. It fails unless that was through the same ports.
func (s *Shard) GrantedTTL(lease int64) (int64, error) {
	const idField, grantedField = 1, 4
	return s.askInt(pb.Lease_LeaseTimeToLive_FullMethodName, idField, lease, grantedField)
}

func rangeOf(key string, serializable bool) []byte {
	return etcdwire.EncodeRange(etcdwire.Op{Key: []byte(key), Limit: 1, Serializable: serializable})
}

func copyIn(reply []byte, failure error) (found Copy, lease int64, err error) {
	const kvsField = 2
	if failure != nil {
		return found, 0, failure
	}
	var kv etcdwire.KeyValue
	err = kv.Parse(etcdwire.Bytes(reply, kvsField))
	return Copy{bytes.Clone(kv.Value), kv.Mod}, kv.Lease, err
}

// SetTTL gives later writes TTL leases that are granted for so many seconds, or none for 0.
func (s *Shard) SetTTL(seconds int64) { s.ttl.set(seconds) }

// Swap writes a key if it was last written at the expected revision, or for 0 if it is missing.
// It gives done the write's revision, or 0 if the key was otherwise.
func (s *Shard) Swap(ctx context.Context, key string, expected int64, value []byte, done func(revision int64, err error)) {
	if lease, asking := s.ttl.tryTake(time.Now()); asking == nil {
		s.swap(ctx, key, expected, lease, value, done)
		return
	}
	go func() {
		if lease, err := s.ttl.take(ctx, time.Now()); err != nil {
			done(0, err)
		} else {
			s.swap(ctx, key, expected, lease, value, done)
		}
	}()
}

// SwapWithTTL waits for a Swap whose key has a TTL lease of its own, or none for a ttl of 0.
func (s *Shard) SwapWithTTL(ctx context.Context, key string, expected int64, value []byte, ttl time.Duration) (revision int64, err error) {
	var lease int64
	if ttl > 0 {
		if lease, err = s.grant(int64(ttl / time.Second)); err != nil {
			return 0, err
		}
	}
	swapped := make(chan error, 1)
	s.swap(ctx, key, expected, lease, value, func(at int64, err error) {
		revision = at
		swapped <- err
	})
	err = <-swapped
	return revision, err
}

var requests = sync.Pool{New: func() any { return new([]byte) }}

func (s *Shard) swap(ctx context.Context, key string, expected, lease int64, value []byte, done func(int64, error)) {
	via, conn := choose(s.routers)
	if conn == nil {
		done(0, ErrUnapplied)
		return
	}
	request := requests.Get().(*[]byte)
	defer requests.Put(request)
	*request = appendSwap((*request)[:0], key, expected, lease, value)
	via.call(ctx, conn, pb.KV_Txn_FullMethodName, *request, func(reply []byte, err error) {
		revision, err := swappedAt(reply, s.ttl.learn(lease, err))
		s.finishers.add(func() { done(revision, err) })
	})
}

func appendSwap(b []byte, key string, expected, lease int64, value []byte) []byte {
	return etcdwire.Swap{Key: []byte(key), Expected: expected, Lease: lease}.Append(b, func(b []byte) []byte { return append(b, value...) })
}

// revisionOf returns 0 for a reply that has none.
func revisionOf(reply []byte) int64 {
	const headerField, revisionField = 1, 3
	revision, _ := etcdwire.Int(etcdwire.Bytes(reply, headerField), revisionField)
	return revision
}

func swappedAt(reply []byte, failure error) (revision int64, _ error) {
	const succeededField = 2
	if failure != nil {
		return 0, failure
	}
	succeeded, ok := etcdwire.Int(reply, succeededField)
	if revision = revisionOf(reply); !ok || revision <= 0 {
		return 0, etcdwire.ErrMalformed
	}
	if succeeded == 0 {
		return 0, nil
	}
	return revision, nil
}

func (s *Shard) grant(seconds int64) (id int64, err error) {
	const ttlField, idField = 1, 2
	id, err = s.askInt(pb.Lease_LeaseGrant_FullMethodName, ttlField, seconds, idField)
	return id, beforeAnyWrite(err)
}

// beforeAnyWrite turns the error of a call that writes no key into one that says so.
func beforeAnyWrite(err error) error {
	if err == nil || errors.Is(err, ErrBusy) {
		return err
	}
	return errors.Join(ErrUnapplied, err)
}

// askInt makes a call about a TTL lease, whose request has one integer field, and returns one of the reply's, which must not be 0.
func (s *Shard) askInt(method string, field byte, value int64, replyField byte) (int64, error) {
	reply, err := s.await(context.Background(), method, etcdwire.AppendInt(nil, field, value))
	if err != nil {
		return 0, err
	}
	if answer, _ := etcdwire.Int(reply, replyField); answer != 0 {
		return answer, nil
	}
	return 0, errNoTTLLease
}

func (s *Shard) await(ctx context.Context, method string, request []byte) (reply []byte, err error) {
	finished := make(chan struct{})
	s.ask(ctx, method, request, func(lent []byte, failure error) {
		reply, err = bytes.Clone(lent), failure
		close(finished)
	})
	<-finished
	return reply, err
}

func errorOf(failure *status.Status) error {
	switch message := failure.Message(); {
	case failure == nil:
		return nil
	case message == rpctypes.ErrTooManyRequests.Error(), message == rpctypes.ErrNoLeader.Error():
		return ErrBusy
	case message == rpctypes.ErrLeaseNotFound.Error():
		return errNoTTLLease
	case failure.Code() == codes.PermissionDenied:
		return fmt.Errorf("%w: %s", ErrDenied, message)
	case message == rpctypes.ErrNoSpace.Error(), failure.Code() == codes.InvalidArgument, rpc.Unprocessed(failure):
		return fmt.Errorf("%w: %s", ErrUnapplied, message)
	default:
		return failure.Err()
	}
}
