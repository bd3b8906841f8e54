package brief

import (
	"cmp"
	"encoding/binary"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
)

const (
	// A page is expanded in blocks that stay in the processor's cache.
	blockChanges, blockBytes = 64, 32 << 10
	// A feed's pages grow to helpedBytes only when one core cannot keep up. Up to mostHelpers others then take some blocks.
	helpedBytes, mostHelpers = 768 << 10, 3
)

// A Change is a key-value and the one that it replaced, which is zero if there is none.
type Change struct {
	KV, Prev  etcdwire.KeyValue
	Edits     []byte // if there are any, they make KV's value of Prev's
	PrevEdits []byte // a series that makes the previous value of the one that Prev has
}

func (c *Change) prev() *etcdwire.KeyValue {
	if len(c.Prev.Key) == 0 {
		return nil
	}
	return &c.Prev
}

// PlainSize returns how many bytes Expand appends.
func PlainSize(page []byte) int {
	if len(page) < sizeBytes {
		return 0
	}
	return int(binary.LittleEndian.Uint32(page[len(page)-sizeBytes:]))
}

// Expand appends a page's changes as a WatchResponse's events, with every value plain. b must have room for them.
// Unless restore is nil, it is first given them in order, a few at a time, to put held values in their places.
func Expand(b, page []byte, dictionaries packing.Set, restore func([]Change) error) (_ []byte, err error) {
	end := len(b) + PlainSize(page)
	r := reader{Reader: codec.NewReader(page[:max(len(page)-sizeBytes, 0)])}
	var helpers errgroup.Group
	if PlainSize(page) >= helpedBytes {
		helpers.SetLimit(mostHelpers)
	}
	for err == nil && r.Len() > 0 {
		k := blocks.Get().(*block)
		if err = r.fill(k); err == nil && restore != nil {
			err = restore(k.changes)
		}
		next := len(b) + k.measure()
		if err != nil || next > end {
			err = cmp.Or(err, codec.ErrMalformed)
			break
		}
		room := b[len(b):len(b):next]
		if b = b[:next]; PlainSize(page) < helpedBytes || r.Len() == 0 || !helpers.TryGo(func() error { return k.expand(room, dictionaries) }) {
			err = k.expand(room, dictionaries)
		}
	}
	if err = errors.Join(err, helpers.Wait()); err == nil && len(b) != end {
		err = codec.ErrMalformed
	}
	return b, err
}

type block struct {
	changes []Change
	keys    []byte
	rooms   [2][]byte // for edited values
	size    int       // once expanded
}

var blocks = sync.Pool{New: func() any { return &block{changes: make([]Change, blockChanges)} }}

func (k *block) measure() int {
	k.size = 0
	for i := range k.changes {
		c := &k.changes[i]
		size, prevSize := c.valueSizes()
		k.size += etcdwire.EventSizeWith(&c.KV, c.prev(), size, prevSize)
	}
	return k.size
}

// expand fills room exactly, and gives the block back.
func (k *block) expand(room []byte, dictionaries packing.Set) (err error) {
	for i := range k.changes {
		c := &k.changes[i]
		if c.KV.Held || c.Prev.Held {
			return codec.ErrMalformed
		}
		if len(c.Edits)+len(c.PrevEdits) > 0 {
			if err := c.applyEdits(&k.rooms, dictionaries); err != nil {
				return err
			}
		}
		if room, err = etcdwire.AppendPlainEvent(room, &c.KV, c.prev(), dictionaries); err != nil {
			return err
		}
	}
	if len(room) != k.size {
		return packing.ErrCorrupt
	}
	clear(k.changes)
	blocks.Put(k)
	return nil
}

type reader struct {
	codec.Reader
	last Writer
}

func (r *reader) fill(k *block) error {
	k.changes, k.keys = k.changes[:0], k.keys[:0]
	for until := max(r.Len()-blockBytes, 0); r.Len() > until && len(k.changes) < blockChanges; {
		flags, shared, start := r.Byte(), r.Uint(), len(k.keys)
		if shared > uint64(len(r.last.key)) {
			return codec.ErrMalformed
		}
		r.last.key = append(r.last.key[:shared], r.Bytes()...)
		r.last.revision += r.Int()
		k.changes, k.keys = k.changes[:len(k.changes)+1], append(k.keys, r.last.key...)
		c := &k.changes[len(k.changes)-1]
		r.readKeyValue(&c.KV, k.keys[start:], r.last.revision, flags)
		if flags&edited == edited {
			c.Edits, c.KV.Value, c.KV.Packed, c.KV.Held = c.KV.Value, nil, false, false
		}
		if flags >>= prevShift; flags&present != 0 {
			r.readKeyValue(&c.Prev, c.KV.Key, c.KV.Mod-r.Int(), flags)
		}
	}
	return r.Err()
}

// readKeyValue needs kv to be zero.
func (r *reader) readKeyValue(kv *etcdwire.KeyValue, key []byte, revision int64, flags byte) {
	if kv.Key, kv.Mod, kv.Version = key, revision, r.Int(); kv.Version == 0 {
		return
	}
	if kv.Create = revision - r.Int(); flags&otherLease != 0 {
		r.last.lease = r.Int()
	}
	kv.Lease, kv.Value, kv.Packed, kv.Held = r.last.lease, r.Bytes(), flags&packed != 0, flags&held != 0
}
