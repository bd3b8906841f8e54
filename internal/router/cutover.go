package router

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// At the end of a split the old shard fences off the keys that are moving,
// and a moment later the cluster file gives them to the new shard. Calls that meet the fence
// wait for that, and are routed again. Watches of those keys are ended, so that
// their clients resume them at the new shard.

// maxPause is how long a call waits at the fence before it is refused.
const maxPause = 5 * time.Second

var errKeysMoved = status.Error(codes.Unavailable, "keyspace: watched keys have moved to another shard")

// A detour is how to route a call again. Its cutover is nil unless one was pending when the call came.
type detour struct {
	cutover <-chan struct{}
	port    *port
	op      shardapi.Op
	began   time.Time // when the call first came, if it has been routed before
}

// takeDetour reports whether it has taken charge of a call that changed nothing.
func (c *claim) takeDetour(call *rpc.Call, code shardapi.Code) bool {
	if code != shardapi.Fenced && code != shardapi.WrongKey || c.detour.cutover == nil {
		return false
	}
	paused := *c
	paused.detour = detour{}
	if !paused.startWaiting() {
		paused.fail(call, outcome{shardapi.Refused, crowdedRetryAfter})
		return true
	}
	go func(d detour) {
		defer paused.stopWaiting()
		select {
		case <-d.cutover:
			d.port.keyValue(call, d.op, paused.start)
		case <-time.After(min(maxPause, time.Until(paused.limit()))):
			paused.fail(call, outcome{shardapi.Refused, crowdedRetryAfter})
		}
	}(c.detour)
	return true
}

// endAtCutover ends a watch stream when the cutover is made.
func (r *router) endAtCutover(stream *rpc.Stream, from *topology.Shard, cutover <-chan struct{}) {
	r.movingWatches.Store(stream, from)
	go func() {
		defer r.movingWatches.Delete(stream)
		select {
		case <-cutover:
			stream.Abort(errKeysMoved)
		case <-stream.Context().Done():
		}
	}()
}

// endFencedWatches ends those streams sooner if the fence is up. Other routers may then have made
// the cutover, and stored writes in the new shard, so this one's revision no longer shows their progress.
func (s *shard) endFencedWatches(ctx context.Context) error {
	var streams []*rpc.Stream
	for stream, from := range s.router.movingWatches.Range {
		if from == s.Shard {
			streams = append(streams, stream.(*rpc.Stream))
		}
	}
	if len(streams) == 0 {
		return nil
	}
	state, err := s.readMoveState(ctx)
	leaving := func(f shardapi.Fence) bool { return f.Level == shardapi.Leaving }
	if slices.ContainsFunc(state.Fences, leaving) || s.router.cluster.PendingCutover() == nil {
		for _, stream := range streams {
			stream.Abort(errKeysMoved)
		}
	}
	return err
}
