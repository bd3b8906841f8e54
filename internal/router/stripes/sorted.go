package stripes

import (
	"bytes"
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// etcd's order of ties depends on all the keys that it sorts. With these to spare, a small range has the same order.
const spareForTies = 64

// listSorted answers a range in any order but that of its keys. It chooses among the stripes' keys first, and then fetches only the winners' values.
func (c *Client) listSorted(ctx context.Context, q shardclient.Read, op etcdwire.Op) (l listing, outcome shardapi.Reply) {
	asked := op
	var first listing
	limitsFirst := op.SortOrder == pb.RangeRequest_NONE && !op.Filtered() && op.Limit > 0
	switch {
	case limitsFirst: // given a target but no order, etcd applies the limit, plus one, before it sorts
		keys := etcdwire.Op{Key: op.Key, End: op.End, Revision: op.Revision, KeysOnly: true, Limit: min(op.Limit, math.MaxInt64-1) + 1}
		if first, outcome = c.listWhole(ctx, q, keys, maxWholeBytes); len(first.kvs) == 0 {
			return first, outcome
		}
		asked.End, asked.Limit = append(bytes.Clone(first.kvs[len(first.kvs)-1].Key), 0), 0
	case op.Limit <= 0:
		outcome = c.measure(ctx, q, op)
	case op.SortTarget != pb.RangeRequest_KEY:
		asked.Limit = min(op.Limit, math.MaxInt64-spareForTies) + spareForTies
	}
	if outcome.Code != shardapi.OK {
		return listing{}, outcome
	}
	asked.KeysOnly = true
	parts, count, outcome := c.gather(ctx, q, asked)
	if outcome.Code == shardapi.ResponseTooLarge && asked.Limit > op.Limit { // a stripe cannot hold the spare values too
		asked.Limit = op.Limit
		parts, count, outcome = c.gather(ctx, q, asked)
	}
	if outcome.Code != shardapi.OK {
		return listing{}, outcome
	}
	for _, part := range parts {
		l.kvs, l.more = append(l.kvs, part.kvs...), l.more || part.more
	}
	if l.count = count; limitsFirst {
		l.count = first.count
	}
	var reply shardapi.Reply
	if op.SortTarget == pb.RangeRequest_VALUE {
		l.kvs, reply = c.rankByValue(ctx, asked, parts)
	}
	slices.SortFunc(l.kvs, func(a, b etcdwire.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
	slices.SortFunc(l.kvs, func(a, b etcdwire.KeyValue) int { return op.Compare(&a, &b) })
	if op.Limit > 0 && int64(len(l.kvs)) > op.Limit {
		l.kvs, l.more = l.kvs[:op.Limit], true
	}
	for i := range l.kvs {
		l.kvs[i].Value = nil
	}
	if reply.Code == shardapi.OK && !op.KeysOnly {
		reply = c.addValues(ctx, op.Revision, l.kvs)
	}
	if reply.Code == shardapi.OK && sizeOf(l.kvs) > maxWholeBytes {
		reply.Code = shardapi.ResponseTooLarge
	}
	if reply.Code != shardapi.OK {
		return listing{}, reply
	}
	outcome.Work += sizeOf(l.kvs)
	return l, outcome
}

// rankByValue merges the stripes' keys, which are in the order of their values, up to op's limit. It holds a
// page of each stripe's values at a time, and gives each key a short value that sorts as its true one does.
func (c *Client) rankByValue(ctx context.Context, op etcdwire.Op, parts []listing) (ranked []etcdwire.KeyValue, outcome shardapi.Reply) {
	pages := make([][]etcdwire.KeyValue, len(parts))
	var last []byte
	for rank := uint64(0); op.Limit <= 0 || int64(len(ranked)) < op.Limit; {
		best := -1
		for i := range parts {
			if len(pages[i]) == 0 && len(parts[i].kvs) > 0 {
				if pages[i], outcome = c.fetch(ctx, i, op.Revision, parts[i].kvs); outcome.Code != shardapi.OK {
					return nil, outcome
				}
				parts[i].kvs = parts[i].kvs[len(pages[i]):]
			}
			if len(pages[i]) > 0 && (best < 0 || op.Compare(&pages[i][0], &pages[best][0]) < 0) {
				best = i
			}
		}
		if best < 0 {
			break
		}
		kv := pages[best][0]
		if pages[best] = pages[best][1:]; len(ranked) == 0 || !bytes.Equal(kv.Value, last) {
			rank, last = rank+1, kv.Value
		}
		if kv.Key, kv.Value = bytes.Clone(kv.Key), binary.BigEndian.AppendUint64(nil, rank); op.SortOrder == pb.RangeRequest_DESCEND {
			binary.BigEndian.PutUint64(kv.Value, ^rank)
		}
		ranked = append(ranked, kv)
	}
	return ranked, outcome
}

// addValues completes key-values that have none, and gives up once they are too large for a reply.
func (c *Client) addValues(ctx context.Context, revision int64, kvs []etcdwire.KeyValue) shardapi.Reply {
	wanted, places := make([][]etcdwire.KeyValue, len(c.stripes)), make([][]int, len(c.stripes))
	for i := range kvs {
		number := topology.StripeOf(kvs[i].Key, len(c.stripes))
		wanted[number], places[number] = append(wanted[number], kvs[i]), append(places[number], i)
	}
	var size atomic.Int64
	_, outcome := c.askAll(ctx, func(ctx context.Context, number int) shardapi.Reply {
		for done := 0; done < len(wanted[number]); {
			page, reply := c.fetch(ctx, number, revision, wanted[number][done:])
			if size.Add(int64(sizeOf(page))) > maxWholeBytes {
				return shardapi.Reply{Code: shardapi.ResponseTooLarge}
			} else if reply.Code != shardapi.OK {
				return reply
			}
			for _, kv := range page {
				kvs[places[number][done]] = kv
				done++
			}
		}
		return shardapi.Reply{}
	})
	return outcome
}

// fetch reads the first few of some keys, all of which a stripe has at a revision, with their values.
func (c *Client) fetch(ctx context.Context, stripe int, revision int64, kvs []etcdwire.KeyValue) ([]etcdwire.KeyValue, shardapi.Reply) {
	const mostKeyBytes = 64 << 10
	request := shardapi.Lookup{Revision: revision}
	for i, size := 0, 0; i < len(kvs) && size < mostKeyBytes; i++ {
		request.Keys, size = append(request.Keys, kvs[i].Key), size+len(kvs[i].Key)
	}
	reply := c.stripes[stripe].Read(ctx, shardclient.Read{Op: shardapi.OpLookUp, Body: request.Append(nil), MinRevision: revision, Bulk: true})
	if reply.Code != shardapi.OK {
		return nil, reply
	}
	page, err := etcdwire.ParseKeyValues(reply.Body)
	if err != nil || len(page) == 0 || len(page) > len(kvs) {
		return nil, malformed
	}
	return page, shardapi.Reply{}
}
