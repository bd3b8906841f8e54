package proposer

import (
	"hash/maphash"
	"maps"
	"slices"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	mostKeysRead     = 1 << 14
	resendsWaitedFor = 2 * shardapi.LongestHold
	// anyKey stands for the keys of a write that does not name them all. Every read of a key is one of anyKey too.
	anyKey keyHash = 0
)

// A keyHash names a key. Two keys that share one only bar each other's writes.
type keyHash uint64

var keySeed = maphash.MakeSeed()

func hashKey(key []byte) keyHash { return keyHash(maphash.Bytes(keySeed, key)) | 1 }

// keyReads lets a read settle only the writes that can change one key, so that it waits for no writer of other keys.
type keyReads struct {
	byKey    map[keyHash]keyRead
	prunedAt shardapi.Stamp
}

type keyRead struct {
	passed shardapi.Stamp // bars the key's writes as recalls.passed bars all
	// Once they keep overtaking a write, the key's reads recall the routers until this time, so that it can pass.
	recallUntil time.Duration
}

// ReadAfterWritesOf is ReadAfterWrites for the writes that can change one key.
func (p *Proposer) ReadAfterWritesOf(key []byte, n *consensus.Node, now time.Duration, done func(ok bool)) {
	k, hash := &p.recalls, hashKey(key)
	if !p.serving || !k.keys.makeRoom(k.passed, now) || now < max(k.keys.byKey[hash].recallUntil, k.keys.byKey[anyKey].recallUntil) {
		p.ReadAfterWrites(n, now, done)
		return
	}
	read := keyRead{passed: k.stamp(now)}
	k.keys.byKey[hash], k.keys.byKey[anyKey] = read, read
	p.readAfterQueue(n, done)
}

// makeRoom forgets, if need be, the reads that bar no more than a later read of the whole shard does. It reports whether there is room.
func (v *keyReads) makeRoom(passed shardapi.Stamp, now time.Duration) bool {
	if v.byKey == nil {
		v.byKey = map[keyHash]keyRead{}
	}
	if len(v.byKey) >= mostKeysRead && passed > v.prunedAt {
		v.prunedAt = passed
		maps.DeleteFunc(v.byKey, func(_ keyHash, r keyRead) bool { return r.passed <= passed && now >= r.recallUntil })
	}
	return len(v.byKey) < mostKeysRead
}

// bars reports whether the read of some key has overtaken a write.
func (v *keyReads) bars(w pendingWrite, now time.Duration) bool {
	overtook := func(hash keyHash) bool {
		r := v.byKey[hash]
		if w.stamp < r.passed && w.again {
			v.byKey[hash] = keyRead{r.passed, now + resendsWaitedFor}
		}
		return w.stamp < r.passed
	}
	switch w.op {
	case shardapi.OpLeaseGrant, shardapi.OpLeaseKeepAlive, shardapi.OpCompact:
		return false
	default:
		return w.tied && len(v.byKey) > 0 && (overtook(w.key) || slices.ContainsFunc(w.otherKeys, overtook))
	}
}

// NameKeys takes the parsed request of the write that was added last. Without that, it counts as a write of any key.
func (b *Batch) NameKeys(request *etcdwire.Request) {
	w, first := &b.writes[len(b.writes)-1], true
	for i := range request.Ops {
		op, hash := &request.Ops[i], anyKey
		if op.Kind != etcdwire.Put && op.Kind != etcdwire.Delete {
			continue
		}
		if len(op.End) == 0 {
			hash = hashKey(op.Key)
		}
		if first {
			w.key, first = hash, false
		} else {
			w.otherKeys = append(w.otherKeys, hash)
		}
	}
}
