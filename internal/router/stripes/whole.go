package stripes

import (
	"bytes"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// timeToLive adds the stripes' keys, if they are wanted, to what the ordering group says of a lease.
// A stripe that lacks the lease may have ended it meanwhile, and its keys with it. Only the ordering group can tell, so it is asked again.
func (c *Client) timeToLive(ctx context.Context, q shardclient.Read) shardapi.Reply {
	const tries = 4 // the ID may be granted again each time
	for try := 1; ; try++ {
		reply, everywhere := c.gatherLease(ctx, q)
		if everywhere || !q.Linearizable || try == tries || c.livesSince(ctx, q.Body, reply.Revision) {
			return reply
		}
	}
}

// livesSince reports whether the lease of a request has not ended since a revision. Any stripe that lacks it has then only forgotten it.
func (c *Client) livesSince(ctx context.Context, request []byte, revision int64) bool {
	id, _ := etcdwire.Int(request, 1)
	reply := c.order.Read(ctx, shardclient.Read{Op: shardapi.OpLeaseFacts, Body: shardapi.LeasePart{ID: id}.Append(nil), Linearizable: true})
	f, err := shardapi.ParseLeaseFacts(reply.Body)
	return reply.Code == shardapi.OK && err == nil && f.Kind != shardapi.NoLease && f.Kind != shardapi.ClosedPart && f.After <= revision
}

// gatherLease also reports whether every stripe that it asked has the lease.
func (c *Client) gatherLease(ctx context.Context, q shardclient.Read) (reply shardapi.Reply, everywhere bool) {
	reply = c.order.Read(ctx, q)
	wantKeys, _ := etcdwire.Int(q.Body, 2)
	if ttl, _ := etcdwire.Int(reply.Body, 3); reply.Code != shardapi.OK || wantKeys == 0 || ttl == -1 {
		return reply, true
	}
	replies, outcome := c.readLeasedKeys(ctx, q)
	if outcome.Code != shardapi.OK {
		return outcome, true
	}
	var keys [][]byte
	everywhere = true
	for _, part := range replies {
		var held pb.LeaseTimeToLiveResponse
		if proto.Unmarshal(part.Body, &held) != nil {
			return malformed, true
		}
		keys, everywhere = append(keys, held.Keys...), everywhere && held.TTL != -1
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		reply.Body = etcdwire.AppendBytes(reply.Body, 5, key)
	}
	return reply, everywhere
}

// readLeasedKeys has every stripe list a lease's keys, at one revision if the read is linearizable.
func (c *Client) readLeasedKeys(ctx context.Context, q shardclient.Read) (replies []shardapi.Reply, outcome shardapi.Reply) {
	if !q.Linearizable || q.Op == shardapi.OpMoveTimeToLive { // stripes that are loading count their revisions apart
		return c.readAll(ctx, q)
	}
	for {
		now := c.present(ctx, q)
		if now.Code != shardapi.OK {
			return nil, now
		}
		at := q
		at.Body, at.MinRevision = etcdwire.AppendInt(slices.Clip(q.Body), shardapi.KeysAtField, now.Revision), now.Revision
		if replies, outcome = c.readAll(ctx, at); outcome.Code != shardapi.Compacted {
			return replies, outcome
		}
	}
}

// hash answers HashKV with the sum of the stripes' hashes at one revision and one compaction.
func (c *Client) hash(ctx context.Context, q shardclient.Read) shardapi.Reply {
	asked, ok := etcdwire.Int(q.Body, 1)
	if !ok {
		return malformed
	}
	for {
		revision := asked
		if asked <= 0 {
			now := c.present(ctx, q)
			if revision = now.Revision; now.Code != shardapi.OK {
				return now
			}
		}
		replies, outcome := c.readAll(ctx, shardclient.Read{Op: q.Op, Body: etcdwire.AppendInt(nil, 1, revision), Linearizable: true})
		if outcome.Code == shardapi.Compacted && asked <= 0 {
			continue
		} else if outcome.Code != shardapi.OK {
			return outcome
		}
		var sum uint32
		compactions := make([]int64, len(replies))
		for i, part := range replies {
			hash, _ := etcdwire.Int(part.Body, 2)
			sum += uint32(hash)
			compactions[i], _ = etcdwire.Int(part.Body, 3)
		}
		if len(slices.Compact(compactions)) == 1 {
			outcome.Body = etcdwire.AppendInt(etcdwire.AppendInt(etcdwire.AppendInt(nil, 2, int64(sum)), 3, compactions[0]), 4, revision)
			return outcome
		}
	}
}
