package router

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// compactOthersTime is how long a Compact on the unified port waits for each
// answer of another shard. One that misses it still compacts by age.
const compactOthersTime = time.Second

// firstAgeAllowance is how long a shard is first expected to take to turn an age into a revision.
const firstAgeAllowance = 50 * time.Millisecond

// etcd's grpc-proxy remembers the revision of a Compact that succeeds, and itself answers "compacted" to any serializable
// read below it. Each shard counts its own revisions, so on a port with several that would be untrue.
var errCompactByProxy = status.Error(codes.FailedPrecondition,
	"keyspace: this port serves several shards, so it refuses a Compact that may come through etcd's grpc-proxy, which would then "+
		"call other shards' revisions compacted: send it straight to a router with etcdctl or clientv3, or leave the shards to compact by age")

func (p *port) servesSeveralShards() bool { return p.reachesOthers && len(p.shards) > 1 }

func (p *port) compact(call *rpc.Call) {
	if call.MayBeOfProxy() && p.servesSeveralShards() {
		reject(call, errCompactByProxy)
		return
	}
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
		began := time.Now()
		reply := p.home.client.Do(ctx, shardapi.OpCompact, encodeInts(revision), c.ticket)
		if reply.Code == shardapi.OK {
			p.compactOthers(ctx, revision, began)
		}
		return p.home.respond(reply)
	})
}

// compactOthers compacts each shard that is up to the time at which the default shard wrote revision.
// Each of those writes is the client's own, so a read of that shard settles it. The default shard was compacted after began.
func (p *port) compactOthers(ctx context.Context, revision int64, began time.Time) {
	ctx, cancel := context.WithTimeout(ctx, compactOthersTime+shardapi.LongestHold) // which a far client's write may need
	defer cancel()
	// An age would go stale while it waited for the client, so it is first turned into a revision.
	finding, stop := context.WithTimeout(presence.Detach(ctx), compactOthersTime)
	defer stop()
	reply := p.home.readLatest(finding, shardapi.OpRevisionAge, codec.AppendInt(nil, revision))
	age, err := shardapi.ParseAge(reply.Body)
	if reply.Code != shardapi.OK || err != nil {
		return
	}
	var compacting sync.WaitGroup
	for _, s := range p.shards {
		if s != p.home && s.client.View().Healthy {
			compacting.Go(func() {
				// The age is as of the default shard's last entry, which is no older than the Compact.
				if own := s.revisionBy(ctx, began.Add(-time.Duration(age))); own > 0 {
					s.client.Do(ctx, shardapi.OpCompact, encodeInts(own), housekeeping())
				}
			})
		}
	}
	compacting.Wait()
}

// revisionBy returns a revision that s had written by a time, or 0. The shard counts an age back from
// whenever it takes the question, so that has an allowance for the wait, and an answer that took longer is not used.
func (s *shard) revisionBy(ctx context.Context, when time.Time) int64 {
	for allowance := firstAgeAllowance; ctx.Err() == nil; {
		asked := time.Now()
		asking, stop := context.WithTimeout(presence.Detach(ctx), compactOthersTime)
		found := s.client.Do(asking, shardapi.OpRevisionOfAge, shardapi.Age(asked.Sub(when)+allowance).Append(nil), housekeeping())
		took, r := time.Since(asked), codec.NewReader(found.Body)
		switch stop(); {
		case found.Code != shardapi.OK:
			return 0
		case took <= allowance:
			return r.Int()
		}
		allowance = min(2*took, compactOthersTime)
	}
	return 0
}
