package held

import (
	"encoding/binary"
	"slices"
	"sort"
	"sync"

	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/warm"
)

// A Fed holds the values that one feed has brought. Its reads must ask for the same ranges, or for
// fewer, and for previous values in all or in none, and must pass over no change. It is safe for concurrent use.
type Fed struct {
	mu    sync.Mutex
	shelf shelf
	// It has every value that suits it from revision from on, or nothing if that is 0. Revisions through last have been seen.
	from, last int64
	ends       []int64 // the last revision in each slab that is not retired

	values  etcdwire.HeldValues
	copies  []byte
	pending []lookup
}

// A mark says where in its slab a value is.
type mark struct {
	revision int64
	key      uint64 // its hash
	offset   uint32
	size     uint16
	packed   bool
}

// A lookup is a reference to the Fed, on its way to being replaced.
type lookup struct {
	revision   int64
	key, form  uint64
	value      int // its place in Fed.values
	slab, mark int
}

// NewFed returns a Fed that holds about so many bytes at most.
func NewFed(limitBytes int64) *Fed { return &Fed{shelf: shelf{limitBytes: limitBytes}} }

// Part returns a new Fed for one of so many feeds that make up t's, or nil if t is.
func (t *Fed) Part(feeds int) *Fed {
	if t == nil {
		return nil
	}
	return NewFed(t.shelf.limitBytes / int64(feeds))
}

// Begin is for a read of previous values that starts at a revision. It returns the one from which those are held.
func (t *Fed) Begin(revision int64) int64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.from == 0 {
		t.from = max(revision, t.last+1)
	}
	t.shelf.trim(func(*slab, uint64) { t.from, t.ends = max(t.from, t.ends[0]+1), t.ends[1:] })
	return t.from
}

// Skip is for a read whose pages the Fed, which may be nil, will not be given.
func (t *Fed) Skip() {
	if t != nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.from, t.ends, t.shelf.slabs, t.shelf.retired = 0, nil, nil, 0
	}
}

// Take keeps the values of a page, and lends use those that its references stand for. After
// an error, which may be that of use, later reads are told of no value that came before.
func (t *Fed) Take(events []byte, own *Own, use func(etcdwire.HeldValues) error) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	err := t.scan(events, own)
	for group := range slices.Chunk(t.pending, warmLookups) {
		if err == nil {
			err = t.lookUp(group)
		}
	}
	if err == nil {
		err = use(t.values)
	}
	if err != nil {
		t.from = 0
	}
	t.values, t.copies, t.pending = emptied(t.values, 1<<14), emptied(t.copies, 4<<20), emptied(t.pending, 1<<14)
	return err
}

// emptied lets go of the room that a huge revision has taken.
func emptied[S ~[]E, E any](s S, most int) S {
	if cap(s) > most {
		return nil
	}
	return s[:0]
}

func (t *Fed) scan(events []byte, own *Own) error {
	seen := t.last
	return etcdwire.EachChange(events, func(kv, prev *etcdwire.KeyValue) error {
		if kv.Held && !t.refer(kv, own) || kv.Held || prev.Held && !t.refer(prev, own) {
			return ErrGone
		}
		if t.last = max(t.last, kv.Mod); t.from != 0 && kv.Mod > seen && suitsFed(kv) {
			t.keep(kv)
		}
		return nil
	})
}

// refer gives a reference a place in t.values. If it is to Own, kv has the value from then on.
func (t *Fed) refer(kv *etcdwire.KeyValue, own *Own) bool {
	if len(kv.Value) != referenceBytes {
		return false
	}
	to, number, start := kv.Value[0], binary.LittleEndian.Uint64(kv.Value[1:]), len(t.copies)
	kv.Number(len(t.values))
	if to == toFed {
		t.pending = append(t.pending, lookup{revision: kv.Mod, key: hashOf(kv.Key), form: number, value: len(t.values)})
		t.values = append(t.values, etcdwire.HeldValue{})
		return true
	}
	t.copies = own.appendValue(t.copies, number)
	kv.Value, kv.Packed, kv.Held = t.copies[start:], to == toOwnPacked, false
	t.values = append(t.values, etcdwire.HeldValue{Value: kv.Value, Packed: kv.Packed})
	return len(kv.Value) > 0
}

func (t *Fed) keep(kv *etcdwire.KeyValue) {
	s, _ := t.shelf.room(len(kv.Value))
	if len(s.marks) == 0 {
		t.ends = append(t.ends, 0)
	}
	t.ends[len(t.ends)-1] = kv.Mod
	s.marks = append(s.marks, mark{kv.Mod, hashOf(kv.Key), uint32(len(s.data)), uint16(len(kv.Value)), kv.Packed})
	s.data = append(s.data, kv.Value...)
	warm.Room(s.data, len(kv.Value))
}

// warmLookups take each step together, so that their misses of the processor's cache overlap.
const warmLookups = 32

func (t *Fed) lookUp(group []lookup) error {
	kept := t.shelf.slabs[t.shelf.retired:]
	for i := range group {
		l := &group[i]
		if l.slab, _ = slices.BinarySearch(t.ends, l.revision); l.slab == len(kept) {
			return ErrGone
		}
		marks := kept[l.slab].marks
		l.mark = int(max(0, int64(len(marks)-1)-(t.ends[l.slab]-l.revision))) // if each revision has one
		warm.Object(&marks[l.mark])
	}
	for i := range group {
		l := &group[i]
		value, ok := l.find(kept)
		if !ok || value.Packed && formOf(value.Value, true) != l.form {
			return ErrGone
		}
		t.values[l.value] = value
		warm.Room(value.Value[:0], len(value.Value))
	}
	return nil
}

func (l *lookup) find(kept []*slab) (etcdwire.HeldValue, bool) {
	if marks := kept[l.slab].marks; marks[l.mark].revision != l.revision || marks[l.mark].key != l.key {
		l.mark = sort.Search(len(marks), func(i int) bool { return marks[i].revision >= l.revision })
	}
	for _, s := range kept[l.slab:] {
		for _, m := range s.marks[l.mark:] {
			if m.revision != l.revision {
				return etcdwire.HeldValue{}, false
			}
			if m.key == l.key {
				return etcdwire.HeldValue{Value: s.data[m.offset:][:m.size], Packed: m.packed}, true
			}
		}
		l.mark = 0
	}
	return etcdwire.HeldValue{}, false
}

// formOf names a packed value's dictionary and size, and is 0 for a plain one. The router
// unpacks what it holds only if the replica would have sent it in that form, and so with a dictionary that serves.
func formOf(value []byte, packed bool) uint64 {
	if !packed {
		return 0
	}
	id, _ := packing.Header(value)
	return uint64(id)<<16 | uint64(len(value))
}
