package fanout

import (
	"bytes"
	"context"
	"io"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// A testClient is both ends of a stream. Send blocks until the test reads.
type testClient struct {
	tb        testing.TB
	ctx       context.Context
	abort     context.CancelCauseFunc
	hasLeader bool
	requests  chan []byte
	responses chan []byte
	status    error // once ended is closed
	ended     chan struct{}
}

func dial(tb testing.TB, resolve Resolver, hasLeader bool) *testClient {
	c := &testClient{
		tb: tb, hasLeader: hasLeader,
		requests: make(chan []byte, 1000), responses: make(chan []byte), ended: make(chan struct{}),
	}
	c.ctx, c.abort = context.WithCancelCause(context.Background())
	go func() {
		c.abort(Serve(c, resolve))
		c.status = context.Cause(c.ctx)
		close(c.ended)
	}()
	tb.Cleanup(c.close)
	return c
}

func (c *testClient) close() {
	c.abort(nil)
	<-c.ended
}

func (c *testClient) Context() context.Context { return c.ctx }
func (c *testClient) Abort(err error)          { c.abort(err) }
func (c *testClient) RequiresLeader() bool     { return c.hasLeader }

func (c *testClient) Recv() ([]byte, error) {
	select {
	case b, ok := <-c.requests:
		if !ok {
			return nil, io.EOF
		}
		return b, nil
	case <-c.ctx.Done():
		return nil, c.ctx.Err()
	}
}

func (c *testClient) Send(parts ...[]byte) error {
	select {
	case c.responses <- bytes.Join(parts, nil):
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

func (c *testClient) create(r *pb.WatchCreateRequest) {
	c.requests <- marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}})
}

func (c *testClient) cancel(id int64) {
	r := &pb.WatchCancelRequest{WatchId: id}
	c.requests <- marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: r}})
}

func (c *testClient) requestProgress() {
	r := &pb.WatchProgressRequest{}
	c.requests <- marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: r}})
}

// poll returns the next response, or nil if none comes in time.
func (c *testClient) poll(wait time.Duration) *pb.WatchResponse {
	select {
	case b := <-c.responses:
		r := new(pb.WatchResponse)
		if err := proto.Unmarshal(b, r); err != nil {
			c.tb.Fatal(err)
		}
		return r
	case <-time.After(wait):
		return nil
	}
}

// next returns a response that must come promptly: sooner than a poll would time out.
func (c *testClient) next() *pb.WatchResponse {
	c.tb.Helper()
	r := c.poll(pollWait / 2)
	if r == nil {
		c.tb.Fatal("no response")
	}
	return r
}

// watch creates a watch and reads the response that says so.
func (c *testClient) watch(r *pb.WatchCreateRequest) {
	c.tb.Helper()
	c.create(r)
	if created := c.next(); !created.Created {
		c.tb.Fatalf("got %v before the creation", created)
	}
}

func (c *testClient) expectSilence(d time.Duration) {
	c.tb.Helper()
	if r := c.poll(d); r != nil {
		c.tb.Fatalf("unexpected %v", r)
	}
}

func prefix(p string, start int64) *pb.WatchCreateRequest {
	return &pb.WatchCreateRequest{Key: []byte(p), RangeEnd: []byte(prefixEnd(p)), StartRevision: start}
}
