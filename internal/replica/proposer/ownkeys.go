package proposer

import (
	"hash/maphash"
	"time"

	"example.com/keyspace.git/internal/replica/consensus"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// A get that settles only its own key follows the rule at shardapi.Stamp for that key alone. It recalls nobody. The leader notes
// that the key's writes need a later stamp, and sends routers one before it answers, so that a swap which follows carries it.
// If a write is overtaken all the same, its key's gets go back to recalling the routers for a while.
// A write of many keys, or of unknown ones, is taken to be of every key.

// A Key stands for one. Two that have the same only wait for each other.
type Key uint64

// EveryKey is for a write that may change any key, and NoKey for one that changes none.
const EveryKey, NoKey Key = 0, 1

var keySeed = maphash.MakeSeed()

// KeyOf returns what stands for a key.
func KeyOf(key []byte) Key { return max(Key(maphash.Bytes(keySeed, key)), NoKey+1) }

const (
	keysPerGeneration = 1 << 16
	contendedFor      = 2 * shardapi.LongestHold
)

type keyUse struct {
	needs                   shardapi.Stamp
	wroteAt, contendedUntil time.Duration
}

// ownKeys remembers the keys that were lately used.
type ownKeys struct {
	recent, older map[Key]keyUse
	// Neither the keys that are forgotten, nor those in older, were used after these.
	forgotten, aged keyUse
	every           keyUse
}

func (o *ownKeys) use(key Key) keyUse {
	if key == EveryKey {
		return o.every
	}
	if use, ok := o.recent[key]; ok {
		return use
	}
	if use, ok := o.older[key]; ok {
		return use
	}
	return o.forgotten
}

func (o *ownKeys) note(key Key, use keyUse, now time.Duration) {
	if key == EveryKey {
		o.every = use
		return
	}
	if len(o.recent) >= keysPerGeneration {
		clear(o.older)
		o.recent, o.older, o.forgotten, o.aged = o.older, o.recent, o.aged, keyUse{needs: o.every.needs, wroteAt: now}
	}
	if o.recent == nil {
		o.recent = map[Key]keyUse{}
	}
	o.recent[key] = use
}

// write notes one, and reports whether a get has overtaken it.
func (o *ownKeys) write(w pendingWrite, now time.Duration) (overtaken bool) {
	if w.key == NoKey {
		return false
	}
	use := o.use(w.key)
	if use.wroteAt, overtaken = now, w.tied && w.stamp < use.needs; overtaken {
		use.contendedUntil = now + contendedFor
	}
	o.note(w.key, use, now)
	return overtaken
}

// ReadKeys is ReadAfterWrites for the writes of some keys alone.
func (p *Proposer) ReadKeys(n *consensus.Node, keys []Key, now time.Duration, done func(ok bool)) {
	k, o := &p.recalls, &p.recalls.keys
	latest := o.every
	for _, key := range keys {
		use := o.use(key)
		latest.wroteAt, latest.contendedUntil = max(latest.wroteAt, use.wroteAt), max(latest.contendedUntil, use.contendedUntil)
	}
	if !p.serving || now < latest.contendedUntil {
		p.ReadAfterWrites(n, len(keys), now, done)
		return
	}
	needs := k.newStamp(now)
	o.every.needs = needs
	for _, key := range keys {
		use := o.use(key)
		use.needs = needs
		o.note(key, use, now)
	}
	p.dropIdle(now)
	announced := func(ok bool) {
		if ok && k.announced < needs {
			k.announced = k.newest
			for _, r := range k.writing {
				r.Conn.Queue(shardapi.FrameStamp, k.announced.Append)
				r.Conn.Flush()
			}
		}
		done(ok)
	}
	if b := p.oldestUncommitted(); b != nil && latest.wroteAt >= b.receivedAt {
		p.readAfterQueue(n, announced)
	} else {
		n.ReadCommitted(announced)
	}
}

func (p *Proposer) oldestUncommitted() *Batch {
	switch {
	case len(p.proposed) > 0:
		return p.proposed[0]
	case p.encoding != nil || len(p.queue) == 0:
		return p.encoding
	}
	return p.queue[0]
}

// SetKey says which key the last write changes, if it is not EveryKey.
func (b *Batch) SetKey(key Key) { b.writes[len(b.writes)-1].key = key }
