package fanout

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A shardWithAStripe has the keys before "b" in a stripe that can be down.
type shardWithAStripe struct {
	*testShard
	down   atomic.Bool
	hashed atomic.Bool // every range of several keys needs that stripe too
	cutOff atomic.Bool // the shard has a leader, though the router may not reach it
}

func addStripe(s *testShard) *shardWithAStripe {
	striped, options := &shardWithAStripe{testShard: s}, s.hub.options
	s.hub.Close()
	options.Source = striped
	s.hub = NewHub(options)
	return striped
}

func (s *shardWithAStripe) Stalled(r shardapi.KeyRange) bool {
	return s.down.Load() && (string(r.Start) < "b" || s.hashed.Load() && string(r.End) != string(r.Start)+"\x00")
}

// View has the last revision even without a leader, as a real client's does.
func (s *shardWithAStripe) View() shardclient.View {
	v := s.testShard.View()
	v.Revision, v.Followed = s.leader.Stats().Revision, s.cutOff.Load()
	return v
}

func (s *shardWithAStripe) Borrow(ctx context.Context, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if request, _ := shardapi.ParseChangesRequest(q.Body); !q.Linearizable && slices.ContainsFunc(request.Ranges, s.Stalled) {
		return shardapi.Reply{Code: shardapi.NoLeader}, nil
	}
	return s.testShard.Borrow(ctx, q)
}

func TestAWatchThatWaitsForAStripeIsEndedInTime(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, whole *testShard, mixed *testClient) {
		s := addStripe(whole)
		alone, strict, late := dial(t, s.resolve, false), dial(t, s.resolve, true), dial(t, s.resolve, false)
		python := dialAs(t, OtherDialect, s.resolve, false, testRoomBytes)
		for _, c := range []*testClient{alone, strict, mixed, python} {
			c.watch(prefix("a", 0))
		}
		strict.watch(prefix("c", 0))
		python.watch(prefix("c", 0))
		mixed.watch(prefix("b", 0))
		loseWith := func(key string) {
			s.down.Store(true)
			time.Sleep(time.Second) // for the poll in flight to end
			s.put(key, "")
		}

		s.down.Store(true)
		alone.expectSilence(2 * stallLimit) // it is owed nothing
		loseWith("a1")
		alone.expectSilence(stallLimit - time.Second)
		s.down.Store(false)
		for _, c := range []*testClient{alone, strict, mixed, python} {
			c.expect("0@2 a1")
		}

		loseWith("a2")
		late.watch(prefix("a1", 1))
		time.Sleep(stallLimit + 2*stallCheckEvery)
		for name, c := range map[string]*testClient{"alone": alone, "strict": strict, "late": late, "python": python} {
			if !errors.Is(context.Cause(c.ctx), rpctypes.ErrGRPCNoLeader) {
				t.Errorf("the stream %s ended with %v", name, context.Cause(c.ctx))
			}
		}
		if r := mixed.next(); !r.Canceled || r.WatchId != 0 || r.CompactRevision != 0 || r.CancelReason != rpctypes.ErrNoLeader.Error() {
			t.Errorf("the mixed stream got %v", r)
		}
		s.put("b1", "")
		if r := mixed.poll(time.Second); len(r.GetEvents()) != 1 {
			t.Errorf("its other watch got %v", r)
		}
	})
}

func TestWatchesOfKeysInSoundStripesGoOnWhateverTheKeys(t *testing.T) {
	for _, keys := range [][]string{{"c", "d", strings.Repeat("e", maxBoundBytes)}, {"c", "d", "d\x00"}} {
		withShard(t, Options{}, func(t *testing.T, whole *testShard, _ *testClient) {
			s := addStripe(whole)
			var clients []*testClient
			watchAll := func() {
				for _, key := range keys {
					c := dial(t, s.resolve, false)
					c.create(&pb.WatchCreateRequest{Key: []byte(key), StartRevision: 1})
					clients = append(clients, c)
				}
				for _, c := range clients[len(clients)-len(keys):] {
					c.next()
				}
			}
			watchAll()
			s.hashed.Store(true)
			s.down.Store(true)
			time.Sleep(time.Second)
			for _, key := range keys {
				s.put(key, "")
			}
			watchAll()
			for i, c := range clients {
				if r := c.poll(5 * time.Second); len(r.GetEvents()) != 1 {
					t.Errorf("watch %d got %v", i, r)
				}
			}
		})
	}
}

func TestAWatchOutlastsAnOutageOfAWholeStripedShard(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, whole *testShard, c *testClient) {
		s := addStripe(whole)
		c.watch(prefix("a", 0))
		s.down.Store(true)
		time.Sleep(time.Second) // for the poll in flight to end
		s.put("a1", "")
		time.Sleep(2 * stallCheckEvery)
		s.setLeader(false)
		time.Sleep(2 * stallLimit)
		if err := context.Cause(c.ctx); err != nil {
			t.Fatal("the stream ended with", err)
		}
		s.setLeader(true)
		c.expectSilence(stallLimit / 2) // the stripe may return later
		s.down.Store(false)
		c.expect("0@2 a1")
	})
}

func TestAWatchThatWaitsForAStripeIsEndedThoughItsRouterMissesTheLeader(t *testing.T) {
	withShard(t, Options{}, func(t *testing.T, whole *testShard, _ *testClient) {
		s := addStripe(whole)
		c := dial(t, s.resolve, false)
		c.watch(prefix("a", 0))
		s.down.Store(true)
		time.Sleep(time.Second) // for the poll in flight to end
		s.put("a1", "")
		s.cutOff.Store(true)
		s.setLeader(false)
		time.Sleep(stallLimit + 3*stallCheckEvery)
		if err := context.Cause(c.ctx); !errors.Is(err, rpctypes.ErrGRPCNoLeader) {
			t.Error("the stream ended with", err)
		}
	})
}
