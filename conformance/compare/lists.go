package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
)

const (
	listsName = "full list"
	listRuns  = 3
	// A listing that takes longer than longList is run once.
	longList = 20 * time.Second
	// mostOverhead bounds what a key-value takes beyond its value.
	mostOverhead = 128
	// maxUnpagedPods keeps one response within gRPC's 2 GiB.
	maxUnpagedPods = 250_000
)

// A listing is one way to read every pod.
type listing struct {
	name     string
	streamed bool
	pageKeys int // 0 for no limit
}

// listings are kube-apiserver's: 1.37 fills a cache from a stream and 1.34 from
// large pages, kubectl asks for small pages, and a careless client for none.
// It returns those that are to be timed.
func listings(o options) []listing {
	all := []listing{{"stream", true, 0}, {"pages of 10,000", false, 10_000}, {"pages of 500", false, pageKeys}}
	if o.pods <= maxUnpagedPods {
		all = append(all, listing{"unpaged", false, 0})
	}
	return slices.DeleteFunc(all, func(l listing) bool { return !o.only.MatchString(listsName + ": " + l.name) })
}

// A listTime is the median time of one listing, through clientv3 and through the same connection without decoding.
type listTime struct {
	name               string
	decoded, undecoded time.Duration
}

// timeLists stores the pods once, and times each listing on each of the store's targets.
func timeLists(ctx context.Context, s *store, columns []column) error {
	client, err := s.connect(s.targets[0].endpoints)
	if err != nil {
		return err
	}
	defer client.Close()
	f := newFixture(podBytes)
	if err := f.storeKeys(ctx, client, s.pods); err != nil {
		return err
	}
	for i, t := range s.targets {
		if columns[i].lists, err = f.timeListings(ctx, s, t.endpoints); err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
	}
	return f.clear(ctx, s)
}

func (f *fixture) timeListings(ctx context.Context, s *store, endpoints []string) (times []listTime, err error) {
	client, err := s.connect(endpoints)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	c := &caller{fixture: f, client: client}
	for _, l := range listings(s.options) {
		t := listTime{name: l.name}
		if t.decoded, err = medianTime(func() error { return c.listDecoded(ctx, l) }); err == nil {
			t.undecoded, err = medianTime(func() error { return c.listUndecoded(ctx, l) })
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", l.name, err)
		}
		times = append(times, t)
	}
	return times, nil
}

func medianTime(do func() error) (time.Duration, error) {
	emptyPools()
	var times []time.Duration
	for range listRuns {
		began := time.Now()
		if err := do(); err != nil {
			return 0, err
		}
		if times = append(times, time.Since(began)); times[0] > longList {
			break
		}
	}
	return quantile(times, 0.5), nil
}

// listDecoded checks every key, value and count.
func (c *caller) listDecoded(ctx context.Context, l listing) error {
	next, right := 0, true
	take := func(r *pb.RangeResponse) {
		for _, kv := range r.Kvs {
			right = right && c.holds(kv, next, next)
			next++
		}
	}
	if l.streamed {
		chunks, err := c.client.GetStream(ctx, c.prefix, clientv3.WithPrefix())
		if err != nil {
			return err
		}
		var count int64
		for chunk := range chunks {
			if err := chunk.Err(); err != nil {
				return err
			}
			take(chunk.RangeResponse)
			count = chunk.Count
		}
		return check(nil, func() bool { return right && next == c.keys && int(count) == c.keys })
	}
	var revision int64
	for more := true; more && right; {
		r, err := c.client.Get(ctx, c.key(next), clientv3.WithRange(clientv3.GetPrefixRangeEnd(c.prefix)),
			clientv3.WithLimit(int64(l.pageKeys)), clientv3.WithRev(revision))
		if err != nil {
			return err
		}
		right, more = int(r.Count) == c.keys-next, r.More
		take((*pb.RangeResponse)(r))
		if revision == 0 {
			revision = r.Header.Revision
		}
	}
	return check(nil, func() bool { return right && next == c.keys })
}

// listUndecoded makes the same requests, and can check only the size of the answers.
func (c *caller) listUndecoded(ctx context.Context, l listing) error {
	first, err := c.client.Get(ctx, c.key(0), clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	conn, received := c.client.ActiveConnection(), 0
	options := []grpc.CallOption{grpc.ForceCodecV2(sizer{encoding.GetCodecV2(proto.Name)}), grpc.MaxCallRecvMsgSize(1<<31 - 1)}
	request := &pb.RangeRequest{Key: []byte(c.key(0)), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(c.prefix)), Limit: int64(l.pageKeys)}
	if l.streamed {
		stream, err := pb.NewKVClient(conn).RangeStream(ctx, request, options...)
		for err == nil {
			err = stream.RecvMsg(&received)
		}
		if !errors.Is(err, io.EOF) {
			return err
		}
	}
	for next := 0; !l.streamed && next < c.keys; next += l.pageKeys {
		if err := conn.Invoke(ctx, pb.KV_Range_FullMethodName, request, &received, options...); err != nil {
			return err
		}
		if l.pageKeys == 0 {
			break
		}
		request.Key, request.Revision = []byte(c.key(next+l.pageKeys)), first.Header.Revision
	}
	return check(nil, func() bool { return received > c.keys*podBytes && received < c.keys*(podBytes+mostOverhead) })
}

// A sizer is a codec that adds each response's size to an int.
type sizer struct{ encoding.CodecV2 }

func (sizer) Unmarshal(message mem.BufferSlice, total any) error {
	*total.(*int) += message.Len()
	return nil
}
