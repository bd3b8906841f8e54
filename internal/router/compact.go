package router

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// compactOthersTime is how long a Compact on the unified port waits for the
// other shards. One that misses it still compacts by age.
const compactOthersTime = time.Second

func (p *port) compact(call *rpc.Call) {
	c, fields, ok := p.admitKeyless(call, access.Compact)
	if !ok {
		return
	}
	revision := fields[0]
	if !p.unified {
		submit(call, c, shardapi.OpCompact, encodeInts(revision), nil)
		return
	}
	c.serve(call, func(ctx context.Context) (response, error) {
		reply := p.home.client.Do(ctx, shardapi.OpCompact, encodeInts(revision), c.ticket)
		if reply.Code == shardapi.OK {
			p.compactOthers(presence.Detach(ctx), revision) // the age would go stale while they waited for the client
		}
		return p.home.respond(reply)
	})
}

// compactOthers compacts each shard that is up to the time at which the default shard wrote revision.
func (p *port) compactOthers(ctx context.Context, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, compactOthersTime)
	defer cancel()
	age := p.home.readLatest(ctx, shardapi.OpRevisionAge, codec.AppendInt(nil, revision))
	if age.Code != shardapi.OK {
		return
	}
	var compacting sync.WaitGroup
	for _, s := range p.shards {
		if s != p.home && s.client.View().Healthy {
			compacting.Go(func() { s.client.Do(ctx, shardapi.OpCompactByAge, age.Body, housekeeping()) })
		}
	}
	compacting.Wait()
}
