package state

import (
	"cmp"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/shardapi"
)

const (
	blockChanges = 256
	// Edits are kept in one part in historyPerEdits of the history's size, which for pods is those of nearly all of it.
	// An apiserver that has listed for minutes then needs a tenth of the bytes to catch up.
	historyPerEdits, leastKeptEditsBytes, mostKeptEditsBytes = 10, 16 << 20, 512 << 20
)

// sharedEdits are those of the latest changes. Making one takes as long as sending the value to several routers, so the first feed
// to need it makes it for all, and a feed that is later than all that fit goes without. They are no part of the state.
type sharedEdits struct {
	bytes atomic.Int64

	mu     sync.RWMutex
	blocks []*editsBlock // ascending
}

// An editsBlock has the edits of neighbours in the log, with few pointers for the collector to follow.
type editsBlock struct {
	first uint32 // place

	mu      sync.Mutex
	made    sync.Cond
	dropped bool
	edits   []byte
	changes [blockChanges]editedChange
}

type editedChange struct {
	revision int64  // zero until a read has claimed it
	key      uint64 // its hash
	offset   uint32
	size     uint16 // zero if the value is better sent whole
	made     bool
}

var editedKeySeed = maphash.MakeSeed()

func (b *editsBlock) compare(first uint32) int { return cmp.Compare(int32(b.first-first), 0) } // places wrap

// blockOf returns the block for a place in the log, or nil if there is no room for one so old.
func (s *sharedEdits) blockOf(place uint32, limitBytes int64) (b *editsBlock) {
	first := place - place%blockChanges
	s.mu.RLock()
	if i, found := slices.BinarySearchFunc(s.blocks, first, (*editsBlock).compare); found {
		b = s.blocks[i]
	}
	s.mu.RUnlock()
	if b != nil {
		return b
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.blocks) > 0 && s.bytes.Load() > limitBytes && s.blocks[0].compare(first) < 0 {
		s.bytes.Add(-s.blocks[0].drop())
		s.blocks[0], s.blocks = nil, s.blocks[1:]
	}
	i, found := slices.BinarySearchFunc(s.blocks, first, (*editsBlock).compare)
	if found {
		return s.blocks[i]
	} else if s.bytes.Load() > limitBytes {
		return nil
	}
	b = &editsBlock{first: first}
	b.made.L, s.blocks = &b.mu, slices.Insert(s.blocks, i, b)
	s.bytes.Add(b.sizeLocked())
	return b
}

func (b *editsBlock) sizeLocked() int64 {
	if b.dropped {
		return 0
	}
	return int64(unsafe.Sizeof(*b)) + int64(cap(b.edits))
}

// drop returns the bytes that the block had counted for. Reads that have it may go on using it.
func (b *editsBlock) drop() (bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	bytes, b.dropped = b.sizeLocked(), true
	return bytes
}

// editsOf returns a change's edits, or nil if it has none. It makes them unless another read is doing so, and then may wait for that.
func (x *execution) editsOf(v, old *mvcc.Version, wait bool) []byte {
	kv, prev, shared := v.KeyValue(), old.KeyValue(), &x.store.edits
	if !brief.MayEdit(&kv, &prev) {
		return nil
	}
	b := shared.blockOf(v.Place(), min(max(x.store.stats.Load().AllHistoryBytes()/historyPerEdits, leastKeptEditsBytes), mostKeptEditsBytes))
	if b == nil {
		return nil
	}
	c, key := &b.changes[v.Place()%blockChanges], maphash.Bytes(editedKeySeed, kv.Key)
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.revision == 0 {
		c.revision, c.key = v.Mod, key
		b.mu.Unlock()
		from, to := prev.Value, x.unpack(&x.plain[0], kv.Key, kv.Value)
		if prev.Packed {
			from = x.unpack(&x.plain[1], prev.Key, prev.Value)
		}
		var edits []byte
		if !x.damaged {
			edits = brief.Edits(from, to, len(kv.Value))
		}
		b.mu.Lock()
		before := b.sizeLocked()
		c.offset, c.size, c.made, b.edits = uint32(len(b.edits)), uint16(len(edits)), true, append(b.edits, edits...)
		shared.bytes.Add(b.sizeLocked() - before)
		b.made.Broadcast()
	}
	for wait && !c.made {
		b.made.Wait()
	}
	if c.revision != v.Mod || c.key != key || c.size == 0 {
		return nil
	}
	return b.edits[c.offset:][:c.size:c.size]
}

// makeEdits makes those of a page that no other read has begun, so that feeds which are in step divide the work.
func (x *execution) makeEdits(request shardapi.ChangesRequest) {
	size := 0
	x.reader.Changes(request.Ranges, request.From, x.revision, func(v *mvcc.Version) bool {
		if old := x.replaced(v); old != nil && size < request.MaxBytes {
			x.editsOf(v, old, false)
			size += int(old.PlainSize())
		}
		size += int(v.PlainSize())
		return size < request.MaxBytes
	})
}
