package stripes

import (
	"context"

	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// readOne answers a read that needs the keys of one stripe. A linearizable one settles the timed-out writes of that stripe alone.
func (c *Client) readOne(ctx context.Context, stripe Shard, code shardapi.Code, q shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if stripe == nil {
		return shardapi.Reply{Code: code}, nil
	}
	return stripe.Borrow(ctx, q)
}
