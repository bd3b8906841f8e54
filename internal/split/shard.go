package split

import (
	"context"
	"errors"
	"fmt"
	"time"

	"keyspace/internal/admission"
	"keyspace/internal/etcdwire"
	"keyspace/internal/shardapi"
	"keyspace/internal/shardclient"
)

var (
	errNoLease   = errors.New("the lease has ended")
	errCompacted = errors.New("history was compacted faster than it was copied: run the command again")
)

// A shard is one end of a move. Every write that a move makes can be repeated.
type shard struct {
	name   string
	client *shardclient.Client
}

func (s shard) do(ctx context.Context, op shardapi.Op, body []byte) (shardapi.Reply, error) {
	ticket := admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))}
	return s.persist(ctx, func() shardapi.Reply {
		reply := s.client.Do(ctx, op, body, ticket)
		// A write in doubt must not run after a later one, and cannot once a linearizable read has answered.
		if reply.Code == shardapi.Unknown {
			if _, err := s.read(ctx, shardapi.OpRevision, nil); err == nil {
				reply.Code = shardapi.NoLeader
			}
		}
		return reply
	})
}

// read is linearizable.
func (s shard) read(ctx context.Context, op shardapi.Op, body []byte) (shardapi.Reply, error) {
	return s.persist(ctx, func() shardapi.Reply {
		return s.client.Read(ctx, shardclient.Read{Op: op, Body: body, Linearizable: true, Bulk: true})
	})
}

func (s shard) persist(ctx context.Context, attempt func() shardapi.Reply) (shardapi.Reply, error) {
	for began := time.Now(); ; time.Sleep(retryEvery) {
		reply := attempt()
		switch code := reply.Code; {
		case code == shardapi.OK:
			return reply, nil
		case ctx.Err() != nil:
			return reply, fmt.Errorf("interrupted; run the command again to go on: %w", ctx.Err())
		case code == shardapi.LeaseNotFound:
			return reply, errNoLease
		case code == shardapi.Compacted:
			return reply, errCompacted
		case code != shardapi.NoLeader && code != shardapi.Refused && code != shardapi.Unknown:
			return reply, fmt.Errorf("the shard %s refused a step with code %d", s.name, code)
		case code == shardapi.Unknown || time.Since(began) > patience:
			return reply, fmt.Errorf("the shard %s does not answer; run the command again to go on", s.name)
		}
	}
}

func (s shard) gate(ctx context.Context) (shardapi.Gate, error) {
	reply, err := s.read(ctx, shardapi.OpGate, nil)
	if err != nil {
		return shardapi.Gate{}, err
	}
	return shardapi.ParseGate(reply.Body)
}

// page answers a RangeRequest past any fence. next is where the following page starts, or empty.
func (s shard) page(ctx context.Context, request []byte) (kvs []etcdwire.KeyValue, next []byte, err error) {
	reply, err := s.read(ctx, shardapi.OpMoveRange, request)
	if err != nil {
		return nil, nil, err
	}
	page, err := shardapi.ParsePage(reply.Body)
	if err != nil {
		return nil, nil, err
	}
	kvs, err = etcdwire.ParseKeyValues(page.KVs)
	return kvs, page.Next, err
}
