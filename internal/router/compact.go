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
// other shards to answer. One that misses it still compacts by age.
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
			p.compactOthers(ctx, revision)
		}
		return p.home.respond(reply)
	})
}

// compactOthers compacts each shard that is up to the time at which the default shard wrote revision.
// Each of those writes is the client's own, so a read of that shard settles it.
func (p *port) compactOthers(ctx context.Context, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, compactOthersTime+shardapi.LongestHold) // which a far client's write may need
	defer cancel()
	// An age would go stale while it waited for the client, so it is first turned into a revision.
	finding, stop := context.WithTimeout(presence.Detach(ctx), compactOthersTime)
	defer stop()
	age := p.home.readLatest(finding, shardapi.OpRevisionAge, codec.AppendInt(nil, revision))
	if age.Code != shardapi.OK {
		return
	}
	var compacting sync.WaitGroup
	for _, s := range p.shards {
		if s != p.home && s.client.View().Healthy {
			compacting.Go(func() {
				found := s.client.Do(finding, shardapi.OpRevisionOfAge, age.Body, housekeeping())
				r := codec.NewReader(found.Body)
				if own := r.Int(); found.Code == shardapi.OK && own > 0 {
					s.client.Do(ctx, shardapi.OpCompact, encodeInts(own), housekeeping())
				}
			})
		}
	}
	compacting.Wait()
}
