package stripes

import (
	"context"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// move takes a step of an import or export in the ordering group, and then in every stripe. Each step may be repeated.
func (c *Client) move(ctx context.Context, op shardapi.Op, body []byte, ticket admission.Ticket) shardapi.Reply {
	bodyOf := func(int) []byte { return body }
	switch op {
	case shardapi.OpBeginLoad:
		if reply := c.checkEmpty(ctx, string(body)); reply.Code != shardapi.OK {
			return reply
		}
	case shardapi.OpLoad:
		leases, parts, err := c.divideLoad(body)
		if err != nil {
			return malformed
		}
		body, bodyOf = leases, func(number int) []byte { return parts[number] }
	default:
	}
	if reply := c.order.Do(ctx, op, body, ticket); reply.Code != shardapi.OK {
		return reply
	}
	_, outcome := c.askAll(ctx, func(ctx context.Context, number int) shardapi.Reply {
		return c.stripes[number].Do(ctx, op, bodyOf(number), ticket)
	})
	return outcome
}

// advise has the ordering group, whose advisories are the ones listed, get one first and lose it last.
func (c *Client) advise(ctx context.Context, body []byte, ticket admission.Ticket) shardapi.Reply {
	if change, err := shardapi.ParseAdvisoryChange(body); err != nil || change.Set {
		return c.move(ctx, shardapi.OpAdvise, body, ticket)
	}
	_, outcome := c.askAll(ctx, func(ctx context.Context, number int) shardapi.Reply {
		return c.stripes[number].Do(ctx, shardapi.OpAdvise, body, ticket)
	})
	if outcome.Code != shardapi.OK {
		return outcome
	}
	return c.order.Do(ctx, shardapi.OpAdvise, body, ticket)
}

// checkEmpty keeps a load that some stripe would refuse from closing the others to clients.
func (c *Client) checkEmpty(ctx context.Context, load string) shardapi.Reply {
	reply := c.order.Read(ctx, shardclient.Read{Op: shardapi.OpMoveState, Linearizable: true})
	if move, err := shardapi.ParseMoveState(reply.Body); reply.Code != shardapi.OK || err == nil && move.Load == load {
		return reply
	}
	all := etcdwire.Op{Key: []byte{0}, End: []byte{0}, CountOnly: true}
	_, count, outcome := c.gather(ctx, shardclient.Read{Op: shardapi.OpMoveRange, Linearizable: true}, all)
	if count > 0 {
		return shardapi.Reply{Code: shardapi.NotEmpty}
	}
	return outcome
}

func (c *Client) divideLoad(body []byte) (leases []byte, parts [][]byte, err error) {
	load, err := shardapi.ParseLoad(body)
	if err != nil {
		return nil, nil, err
	}
	kvs, err := etcdwire.ParseKeyValues(load.KVs)
	for range c.stripes {
		parts = append(parts, shardapi.Load{}.Append(nil))
	}
	for i := range kvs {
		number := topology.StripeOf(kvs[i].Key, len(parts))
		parts[number] = kvs[i].Append(parts[number], 2)
	}
	return shardapi.Load{Leases: load.Leases}.Append(nil), parts, err
}

// moveState is the ordering group's, except that a load lasts until it has ended in every stripe.
func (c *Client) moveState(ctx context.Context, q shardclient.Read) shardapi.Reply {
	replies, outcome := c.readAll(ctx, q)
	if outcome.Code != shardapi.OK {
		return outcome
	}
	for _, reply := range replies {
		if move, err := shardapi.ParseMoveState(reply.Body); err != nil || move.Loading {
			return reply
		}
	}
	return c.order.Read(ctx, q)
}
