package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

// kube-apiserver's settings for clientv3.
const stockDialTimeout, stockKeepAlive, stockKeepAliveTimeout = 20 * time.Second, 30 * time.Second, 10 * time.Second

// stockClient makes gets and writes by the very functions of clientv3 that kube-apiserver calls.
// Streams and other calls take that client's connections too, but are not decoded by it.
type stockClient struct {
	client *kubernetes.Client
	idle   chan func() // received from by the goroutines that have no call to make
}

// DialStock returns a Pool over one clientv3, which has a connection to each endpoint and takes them in turn.
func DialStock(endpoints []string, config *tls.Config) (*Pool, error) {
	c, err := kubernetes.New(clientv3.Config{
		Endpoints: endpoints, TLS: config, Logger: zap.NewNop(), DialOptions: []grpc.DialOption{grpc.WithNoProxy()},
		DialTimeout: stockDialTimeout, DialKeepAliveTime: stockKeepAlive, DialKeepAliveTimeout: stockKeepAliveTimeout,
	})
	if err != nil {
		return nil, fmt.Errorf("reach the store at %v: %w", endpoints, err)
	}
	return &Pool{&stockClient{client: c, idle: make(chan func())}}, nil
}

// start makes a call on another goroutine. Those are used again, since growing a stack for gRPC costs a large part of a call.
func (s *stockClient) start(timeout time.Duration, call func(context.Context)) {
	job := func() {
		ctx, cancel := context.WithTimeout(context.Background(), timeout)
		defer cancel()
		call(ctx)
	}
	select {
	case s.idle <- job:
	default:
		go s.work(job)
	}
}

func (s *stockClient) work(job func()) {
	for {
		job()
		select {
		case job = <-s.idle:
		case <-s.client.Ctx().Done():
			return
		}
	}
}

func (s *stockClient) write(w *Write, timeout time.Duration, done func(Answer)) {
	own := *w
	own.Key = bytes.Clone(w.Key)
	s.start(timeout, func(ctx context.Context) {
		r, err := s.swap(ctx, &own)
		if err != nil {
			done(failure(status.Convert(err)))
			return
		}
		done(Answer{Succeeded: r.Succeeded, Revision: r.Revision, Found: r.KV, Malformed: r.Revision <= 0})
	})
}

func (s *stockClient) swap(ctx context.Context, w *Write) (kubernetes.PutResponse, error) {
	if w.Values == nil {
		r, err := s.client.Kubernetes.OptimisticDelete(ctx, string(w.Key), w.Expected, kubernetes.DeleteOptions{GetOnFailure: w.Read})
		return kubernetes.PutResponse(r), err
	}
	value := bodies.Get().(*[]byte)
	defer bodies.Put(value)
	*value = w.Values.Append((*value)[:0], w.Key, w.Stamp)
	return s.client.Kubernetes.OptimisticPut(ctx, string(w.Key), *value, w.Expected, kubernetes.PutOptions{GetOnFailure: w.Read, LeaseID: clientv3.LeaseID(w.Lease)})
}

func (s *stockClient) get(key []byte, _ int, timeout time.Duration, done func(Answer, etcdwire.KeyValue)) {
	s.start(timeout, func(ctx context.Context) {
		var found etcdwire.KeyValue
		r, err := s.client.Kubernetes.Get(ctx, string(key), kubernetes.GetOptions{})
		if err != nil {
			done(failure(status.Convert(err)), found)
			return
		}
		if kv := r.KV; kv != nil {
			found = etcdwire.KeyValue{Key: kv.Key, Value: kv.Value, Create: kv.CreateRevision, Mod: kv.ModRevision, Version: kv.Version, Lease: kv.Lease}
		}
		done(Answer{Revision: r.Revision, Malformed: r.Revision <= 0 || r.KV != nil && !answersGet(found, key, r.Revision)}, found)
	})
}

func (s *stockClient) connected() bool {
	return s.client.ActiveConnection().GetState() == connectivity.Ready
}

func (s *stockClient) close() { _ = s.client.Close() } // nothing is left to be sent
