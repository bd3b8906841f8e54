package fanout

import (
	"bytes"
	"context"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/etcdwire"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// testRoomBytes is the room of each turn.
const testRoomBytes = 128 << 10

// A testClient is both ends of a stream, which gets its next turn when the test has read all that the last sent.
type testClient struct {
	tb        testing.TB
	ctx       context.Context
	abort     context.CancelCauseFunc
	hasLeader bool
	room      int
	woken     signal
	posted    [][][]byte
	requests  chan []byte
	responses chan []byte
	status    error // once ended is closed
	ended     chan struct{}

	modestBytes atomic.Int64
	declined    atomic.Int64
	charged     atomic.Int64
	pinned      atomic.Int64
}

func dial(tb testing.TB, resolve Resolver, hasLeader bool) *testClient {
	return dialWithRoom(tb, resolve, hasLeader, testRoomBytes)
}

func dialWithRoom(tb testing.TB, resolve Resolver, hasLeader bool, room int) *testClient {
	return dialAs(tb, GoDialect, resolve, hasLeader, room)
}

func appendTestHeader(b []byte, revision int64) []byte {
	return etcdwire.AppendHeader(b, 1, 2, revision, 3)
}

func dialAs(tb testing.TB, dialect Dialect, resolve Resolver, hasLeader bool, room int) *testClient {
	c := &testClient{
		tb: tb, hasLeader: hasLeader, room: room, woken: newSignal(),
		requests: make(chan []byte, 1000), responses: make(chan []byte), ended: make(chan struct{}),
	}
	c.ctx, c.abort = context.WithCancelCause(context.Background())
	Serve(c, Client{Resolve: resolve, Header: appendTestHeader, Dialect: dialect}, func() {
		c.status = context.Cause(c.ctx)
		close(c.ended)
	})
	tb.Cleanup(c.close)
	return c
}

func (c *testClient) close() {
	c.abort(nil)
	<-c.ended
}

func (c *testClient) Context() context.Context { return c.ctx }
func (c *testClient) Abort(err error)          { c.abort(err) }
func (c *testClient) MayBeOfProxy() bool       { return true }
func (c *testClient) RequiresLeader() bool     { return c.hasLeader }

func (c *testClient) Charge(bytes int) bool { return c.charged.Add(int64(bytes)) < 16<<20 }

func (c *testClient) Wake()           { c.woken.send() }
func (c *testClient) Claim() bool     { return true }
func (c *testClient) Serve(time.Time) { c.Wake() }

// Post keeps the parts of a large message until the test reads them, as a connection may.
func (c *testClient) Post(parts ...[]byte) (kept bool) {
	if whole := bytes.Join(parts, nil); len(whole) < 500 {
		c.posted = append(c.posted, [][]byte{whole})
		return false
	}
	c.posted = append(c.posted, slices.Clone(parts))
	return true
}

func (c *testClient) Pin(whole []byte) { c.pinned.Add(int64(len(whole))) }

// Detach hurries every turn at first.
func (c *testClient) Detach(turn func(int, bool) (int, bool), closed func()) {
	context.AfterFunc(c.ctx, closed)
	go c.woken.serve(c.ctx, func(ctx context.Context) bool {
		modestBytes, declined := turn(c.room, true)
		if declined {
			c.declined.Add(1)
			modestBytes, _ = turn(c.room, false)
		}
		c.modestBytes.Add(int64(modestBytes))
		for ; len(c.posted) > 0; c.posted = c.posted[1:] {
			select {
			case c.responses <- bytes.Join(c.posted[0], nil):
			case <-ctx.Done():
			}
		}
		return false
	})
}

func (c *testClient) send(request []byte) {
	c.requests <- request
	c.Wake()
}

func (c *testClient) closeSend() {
	close(c.requests)
	c.Wake()
}

func (c *testClient) TryRecv() ([]byte, bool, error) {
	select {
	case b, ok := <-c.requests:
		if !ok {
			return nil, false, io.EOF
		}
		return b, true, nil
	default:
		return nil, false, c.ctx.Err()
	}
}

func (c *testClient) create(r *pb.WatchCreateRequest) {
	c.send(marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: r}}))
}

func (c *testClient) cancel(id int64) {
	r := &pb.WatchCancelRequest{WatchId: id}
	c.send(marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: r}}))
}

func (c *testClient) requestProgress() {
	r := &pb.WatchProgressRequest{}
	c.send(marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: r}}))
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
	return &pb.WatchCreateRequest{Key: []byte(p), RangeEnd: etcdwire.PrefixEnd(p), StartRevision: start}
}
