package stripes

import (
	"context"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// step takes a step of an import or export. Each may be repeated.
func (c *Client) step(ctx context.Context, body []byte, ticket admission.Ticket) shardapi.Reply {
	step, err := shardapi.ParseStep(body)
	if err != nil {
		return malformed
	}
	bodyOf := func(int) []byte { return body }
	switch step.Op {
	case shardapi.OpBeginLoad:
		if reply := c.checkEmpty(ctx, string(step.Body)); reply.Code != shardapi.OK {
			return reply
		}
	case shardapi.OpLoad:
		leases, parts, err := c.divideLoad(step.Body)
		if err != nil {
			return malformed
		}
		step.Body = nil
		body, bodyOf = append(step.Append(nil), leases...), func(number int) []byte { return append(step.Append(nil), parts[number]...) }
	default:
	}
	return c.doEverywhere(ctx, shardapi.OpStep, body, bodyOf, ticket)
}

// doEverywhere makes a write in the ordering group, and then in every stripe.
func (c *Client) doEverywhere(ctx context.Context, op shardapi.Op, body []byte, bodyOf func(stripe int) []byte, ticket admission.Ticket) shardapi.Reply {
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
		return c.doEverywhere(ctx, shardapi.OpAdvise, body, func(int) []byte { return body }, ticket)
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

// moveState is the ordering group's, except that a load lasts until it has ended in every stripe, and the run is the latest of any.
func (c *Client) moveState(ctx context.Context, q shardclient.Read) shardapi.Reply {
	replies, outcome := c.readAll(ctx, q)
	if outcome.Code != shardapi.OK {
		return outcome
	}
	if outcome = c.order.Read(ctx, q); outcome.Code != shardapi.OK {
		return outcome
	}
	move, err := shardapi.ParseMoveState(outcome.Body)
	if err != nil {
		return malformed
	}
	ended := !move.Loading
	for _, reply := range replies {
		stripe, err := shardapi.ParseMoveState(reply.Body)
		if err != nil {
			return malformed
		}
		move.Loading, move.Run.Number = move.Loading || stripe.Loading, max(move.Run.Number, stripe.Run.Number)
	}
	move.Opening = ended && move.Loading
	outcome.Body = move.Append(nil)
	return outcome
}
