package router

import (
	"context"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/link"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A read must not find a key that a Revoke which was given up deletes later. Such a Revoke has sealed the lease's copy in the key's shard,
// or never will: the seal is its client's write, which the read settles. So only a read that meets a seal depends on the lease's shard.
// A read of other keys gives a revision to read that key at, so it waits too: in its replica within shardapi.SealYouth, and then here.

// read serves a client's read. If it is linearizable, it comes after the outcome of each revoke that has a seal in s.
func (s *shard) read(ctx context.Context, t admission.Ticket, read shardclient.Read) (shardapi.Reply, *link.Buffer) {
	if read.Linearizable && read.Keys == nil && (read.Op == shardapi.OpRange || read.Op == shardapi.OpReadTxn) {
		read.Keys = keysRead(read.Op, read.Body)
	}
	reply, buffer := s.readPriced(ctx, t, read)
	if reply.Code != shardapi.LeaseSealed {
		return reply, buffer
	}
	leaveTurn(ctx)
	var seals []metSeal
	for r := codec.NewReader(reply.Body); r.Len() > 0 && r.Err() == nil; {
		seals = append(seals, metSeal{r.Int(), r.Int()})
	}
	var err error
	if buffer.Recycle(); len(seals) > shardapi.MostSeals {
		err = s.awaitAllSeals(ctx, t.Flow)
	} else {
		err = s.awaitSeals(ctx, t.Flow, seals...)
	}
	if err != nil {
		return shardapi.Reply{Code: shardapi.NoLeader}, nil
	}
	read.Keys = nil // any later seal's revoke was still wanted when this read began
	return s.readPriced(ctx, t, read)
}

// keysRead returns the ranges whose keys a request compares or gets.
func keysRead(op shardapi.Op, body []byte) (keys []byte) {
	request := parsers.Get().(*etcdwire.Request)
	defer parsers.Put(request)
	if request.Parse(op, body) != nil {
		return nil
	}
	for _, span := range request.Spans() {
		if !span.Put && !span.Delete {
			keys = etcdwire.KeyRange(span.Key, span.End).Append(keys)
		}
	}
	return keys
}
