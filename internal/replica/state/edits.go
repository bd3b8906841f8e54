package state

import (
	"sync"
	"sync/atomic"

	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// editedChanges are a few seconds of the busiest group's.
const editedChanges = 32 << 10

// sharedEdits are those of the latest changes. Making one takes as long as sending the value to several routers,
// so the first feed to need it makes it for all. They are no part of the state.
type sharedEdits struct {
	once  sync.Once
	slots []atomic.Pointer[changeEdits] // by the change's place in the log
}

type changeEdits struct {
	revision int64
	key      string
	made     sync.WaitGroup
	edits    []byte // nil if the value is better sent whole
}

// claimEdits returns a change's edits, or nil if it has none. Another read may still be making them.
func (x *execution) claimEdits(v, old *mvcc.Version) *changeEdits {
	kv, prev, shared := v.KeyValue(), old.KeyValue(), &x.store.edits
	if !brief.MayEdit(&kv, &prev) {
		return nil
	}
	shared.once.Do(func() { shared.slots = make([]atomic.Pointer[changeEdits], editedChanges) })
	slot := &shared.slots[v.Place()%editedChanges]
	for {
		found := slot.Load()
		if found != nil && found.revision == v.Mod && found.key == string(kv.Key) {
			return found
		} else if found != nil && found.revision >= v.Mod {
			return nil // this feed is too late to share the work
		}
		own := &changeEdits{revision: v.Mod, key: string(kv.Key)}
		if own.made.Add(1); slot.CompareAndSwap(found, own) {
			from, to := x.unpack(&x.plain[1], prev.Key, prev.Value), x.unpack(&x.plain[0], kv.Key, kv.Value)
			if !x.damaged {
				own.edits = brief.Edits(from, to, len(kv.Value))
			}
			own.made.Done()
			return own
		}
	}
}

// makeEdits makes those of a page that no other read has begun, so that feeds which are in step divide the work.
func (x *execution) makeEdits(request shardapi.ChangesRequest) {
	size := 0
	x.reader.Changes(request.Ranges, request.From, x.revision, func(v *mvcc.Version) bool {
		if old := x.replaced(v); old != nil && size < request.MaxBytes {
			x.claimEdits(v, old)
			size += int(old.PlainSize())
		}
		size += int(v.PlainSize())
		return size < request.MaxBytes
	})
}

// editsOf waits for a change's edits.
func (x *execution) editsOf(v, old *mvcc.Version) []byte {
	e := x.claimEdits(v, old)
	if e == nil {
		return nil
	}
	e.made.Wait()
	return e.edits
}
