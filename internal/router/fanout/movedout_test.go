package fanout

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestOnlyAFutureWatchWaitsForALeaderToHearOfACompaction(t *testing.T) {
	var moved, leaderless atomic.Bool
	withShard(t, Options{MoveState: func(context.Context) (shardapi.MoveState, error) {
		if leaderless.Load() {
			return shardapi.MoveState{}, errors.New("no leader")
		}
		if moved.Load() {
			return shardapi.MoveState{Fences: []shardapi.Fence{{Level: shardapi.NoAccess}}}, nil
		}
		return shardapi.MoveState{}, nil
	}}, func(t *testing.T, s *testShard, c *testClient) {
		c.watch(prefix("a", 0))
		c.watch(prefix("a", 1<<62))
		moved.Store(true)
		leaderless.Store(true)
		jumped := s.apply(shardapi.Command{Op: shardapi.OpNewEpoch, Body: codec.AppendUint(nil, 1)}.Append(nil))
		if r := c.next(); r.WatchId != 0 || r.CompactRevision != jumped {
			t.Fatalf("got %v after a jump to %d", r, jumped)
		}
		c.expectSilence(time.Second)
		leaderless.Store(false)
		if r := c.next(); r.WatchId != 1 || r.CompactRevision != jumped {
			t.Fatalf("got %v after a move at %d", r, jumped)
		}
	})
}
