package state

import (
	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// These reads let a router keep one reply of all stripes within the size that a plain shard allows.

func (x *execution) measureRange(body []byte) shardapi.Code {
	if x.request.Parse(shardapi.OpRange, body) != nil {
		return shardapi.Malformed
	}
	op := &x.request.Ops[0]
	if op.Revision > 0 {
		if code := x.checkRevision(op.Revision, x.oldestInGrace()); code != shardapi.OK {
			return code
		}
	}
	size := x.measure(op, MaxResponseBytes)
	x.out = codec.AppendInt(x.out, size)
	return shardapi.OK
}

func (x *execution) lookUp(body []byte) shardapi.Code {
	request, err := shardapi.ParseLookup(body)
	if err != nil {
		return shardapi.Malformed
	}
	if code := x.checkRevision(request.Revision, x.oldestInGrace()); code != shardapi.OK {
		return code
	}
	for _, key := range request.Keys {
		v := x.reader.Get(key, mvcc.At(request.Revision))
		if v == nil || len(x.out) >= shardapi.PageBytes {
			break
		}
		x.appendKeyValue(new(etcdwire.Op), v)
	}
	return shardapi.OK
}
