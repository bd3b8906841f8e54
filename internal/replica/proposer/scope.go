package proposer

import (
	"bytes"
	"hash/maphash"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A keyHash stands for a key. If two keys share one, a write is sent again or a read waits for no reason.
type keyHash uint64

var keySeed = maphash.MakeSeed()

func hashOf(key []byte) keyHash { return keyHash(maphash.Bytes(keySeed, key)) }

// A scope is the keys that a write may change.
type scope struct {
	keys   []keyHash
	ranges []shardapi.KeyRange
}

var everyKey = scope{ranges: []shardapi.KeyRange{{}}}

// scopeOf is for a write whose keys have not been named.
func scopeOf(op shardapi.Op) scope {
	if op.MayChangeKeys() {
		return everyKey
	}
	return scope{}
}

// NameKeys narrows the write that was added last to the keys that its request puts or deletes, in any branch.
func (b *Batch) NameKeys(r *etcdwire.Request) {
	var ranges []shardapi.KeyRange
	first, ordinary := len(b.keys), true
	for i := range r.Ops {
		op := &r.Ops[i]
		ordinary = ordinary && (op.Kind != etcdwire.Put || !etcdwire.IsResourcePrefix(op.Key))
		switch {
		case op.Kind != etcdwire.Put && op.Kind != etcdwire.Delete:
		case len(op.End) == 0:
			b.keys = append(b.keys, hashOf(op.Key))
		default:
			ranges = append(ranges, etcdwire.KeyRange(bytes.Clone(op.Key), bytes.Clone(op.End)))
		}
	}
	last := &b.writes[len(b.writes)-1]
	last.scope, last.ordinary = scope{b.keys[first:], ranges}, ordinary
}
