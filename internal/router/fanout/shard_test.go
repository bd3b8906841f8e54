package fanout

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/replica/state"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A testShard is a leader and a follower, both real stores, behind a Source.
type testShard struct {
	tb               testing.TB
	hub              *Hub
	leader, follower *state.Store
	born             time.Time

	mu         sync.Mutex
	backlog    [][]byte   // entries that the follower has not applied
	chaos      *rand.Rand // if set, reads are delayed, fail, and go to the follower however far behind it is
	leaderLost time.Time
	maxReply   int                       // if set, stands in for the store's far larger limit
	feedPause  time.Duration             // added to each of the feed's pages that has events
	bytePause  time.Duration             // added to a catch-up read for each byte that it brings
	bulkTrip   time.Duration             // added to each such read
	sendsGaps  bool                      // a read that waits is also answered for revisions without events, as by stripes
	requests   []shardapi.ChangesRequest // but for barriers
}

func newTestShard(tb testing.TB, o Options) *testShard {
	s := &testShard{tb: tb, leader: state.New(), follower: state.New(), born: time.Now()}
	o.Source, o.Log = s, slog.New(slog.DiscardHandler)
	o.Header = appendTestHeader
	s.hub = NewHub(o)
	tb.Cleanup(func() {
		s.hub.Close()
		s.leader.Close()
		s.follower.Close()
	})
	return s
}

func (s *testShard) resolve(key, end []byte) (*Hub, shardapi.KeyRange, error) {
	switch string(end) {
	case "":
		end = []byte(string(key) + "\x00")
	case "\x00":
		end = nil
	}
	return s.hub, shardapi.KeyRange{Start: key, End: end}, nil
}

// apply commits one entry and returns the leader's revision.
func (s *testShard) apply(commands []byte) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	entry := state.EncodeEntry(time.Since(s.born), commands)
	if err := s.leader.Apply(entry, nil); err != nil {
		s.tb.Error(err)
	}
	if s.chaos != nil {
		s.backlog = append(s.backlog, entry)
	}
	return s.leader.Stats().Revision
}

func (s *testShard) write(op shardapi.Op, m proto.Message) int64 { return s.apply(command(nil, op, m)) }

func (s *testShard) put(key, value string) int64 {
	return s.write(shardapi.OpPut, &pb.PutRequest{Key: []byte(key), Value: []byte(value)})
}

func (s *testShard) deleteRange(key, end string) int64 {
	return s.write(shardapi.OpDeleteRange, &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(end)})
}

func (s *testShard) compact(revision int64) {
	s.write(shardapi.OpCompact, &pb.CompactionRequest{Revision: revision})
}

// forget lets the time pass for which stores keep compacted history.
func (s *testShard) forget() {
	for range 20 {
		time.Sleep(time.Second)
		s.apply(nil)
	}
}

func (s *testShard) replicate(entries int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; entries > 0 && len(s.backlog) > 0; entries-- {
		if err := s.follower.Apply(s.backlog[0], nil); err != nil {
			s.tb.Error(err)
		}
		s.backlog = s.backlog[1:]
	}
}

func (s *testShard) setLeader(present bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leaderLost = (time.Time{}); !present {
		s.leaderLost = time.Now()
	}
}

func (s *testShard) slowFeed(gap time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.feedPause = gap
}

// slowCatchUp gives catch-up reads a link that carries so many bytes a second.
func (s *testShard) slowCatchUp(bytesPerSecond time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.bytePause = time.Second / bytesPerSecond
}

func (s *testShard) takeRequests() []shardapi.ChangesRequest {
	s.mu.Lock()
	defer s.mu.Unlock()
	requests := s.requests
	s.requests = nil
	return requests
}

func (s *testShard) View() shardclient.View {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.leaderLost.IsZero() {
		return shardclient.View{Revision: s.leader.Stats().Revision}
	}
	return shardclient.View{LeaderlessFor: time.Since(s.leaderLost)}
}

func (s *testShard) Borrow(ctx context.Context, read shardclient.Read) (shardapi.Reply, *link.Buffer) {
	reply := s.read(ctx, read)
	room, buffer := link.Room(max(len(reply.Body), 2<<10)) // so that a page which is recycled too soon is overwritten
	reply.Body = slices.Clip(append(room, reply.Body...))
	if read.InPieces {
		reply = s.mayCut(reply, buffer.Recycle)
	}
	return reply, buffer
}

// mayCut has some replies come in pieces under chaos, as from stripes. Their blocks are overwritten when they are recycled.
func (s *testShard) mayCut(reply shardapi.Reply, recycle func()) shardapi.Reply {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.chaos == nil || reply.Code != shardapi.OK || s.chaos.IntN(2) == 0 {
		return reply
	}
	defer recycle()
	changes, _ := shardapi.ParseChanges(reply.Body)
	reply.Pieces = new(shardapi.Pieces)
	var piece []byte
	for len(changes.Events) > 0 {
		e, rest, _ := etcdwire.NextEvent(changes.Events)
		if piece, changes.Events = append(piece, e.Raw...), rest; len(rest) == 0 || s.chaos.IntN(2) == 0 {
			memory := piece
			reply.Pieces.Events = append(reply.Pieces.Events, memory)
			reply.Pieces.Blocks, piece = append(reply.Pieces.Blocks, shardapi.NewBlock(memory, func() { clear(memory) })), nil
		}
	}
	reply.Body = changes.Append(nil)
	return reply
}

func (s *testShard) read(ctx context.Context, read shardclient.Read) shardapi.Reply {
	request, err := shardapi.ParseChangesRequest(read.Body)
	if err != nil {
		s.tb.Error(err)
	}
	store, delay := s.leader, time.Millisecond
	s.mu.Lock()
	maxReply := cmp.Or(s.maxReply, state.MaxResponseBytes)
	sendsGaps := s.sendsGaps
	fail := read.Linearizable && !s.leaderLost.IsZero()
	if s.chaos != nil {
		delay += time.Duration(s.chaos.IntN(5)) * time.Millisecond
		fail = fail || s.chaos.IntN(20) == 0
		if !read.Linearizable && s.chaos.IntN(2) == 0 {
			store = s.follower
		}
	}
	var gap, bytePause time.Duration
	if read.Bulk {
		bytePause, gap = s.bytePause, s.bulkTrip
	} else if !read.Linearizable {
		gap = s.feedPause
	}
	if !read.Linearizable {
		s.requests = append(s.requests, request)
	}
	s.mu.Unlock()

	for deadline := time.Now().Add(request.Wait); ; {
		ended := !time.Now().Before(deadline)
		reply := store.Read(shardapi.OpChanges, request.Append(nil), nil)
		c, _ := shardapi.ParseChanges(reply.Body)
		if reply.Code == shardapi.OK && len(c.Events) == 0 && !ended && (!sendsGaps || c.Through < request.From) {
			select {
			case <-store.Changed(reply.Revision):
				continue
			case <-time.After(time.Until(deadline)):
			case <-ctx.Done():
			}
			ended = true
		}
		if gap := gap + time.Duration(len(c.Events))*bytePause; len(c.Events) > 0 && gap > 0 {
			pause.For(ctx, gap)
		}
		if !pause.For(ctx, delay) || fail && (ended || len(reply.Body)%2 == 0) {
			return shardapi.Reply{Code: shardapi.NoLeader}
		}
		if len(reply.Body) > maxReply {
			return shardapi.Reply{Code: shardapi.ResponseTooLarge}
		}
		if ended || reply.Code != shardapi.OK || !request.Follow {
			return reply
		}
		recycle := func() { clear(reply.Body) }
		read.Partial(s.mayCut(reply, recycle), recycle)
		request.From = c.Through + 1
	}
}

func command(b []byte, op shardapi.Op, m proto.Message) []byte {
	return shardapi.Command{Op: op, Body: marshal(m)}.Append(b)
}

func marshal(m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	return b
}
