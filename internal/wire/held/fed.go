package held

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"sync"

	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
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

	copies  []byte
	pending []lookup
}

// A mark says where in its slab a value is.
type mark struct {
	revision   int64
	key        uint64 // its hash
	offset     uint32
	size       uint16
	seriesSize uint16 // of the edits that follow it, and make the value of this revision
	packed     bool
}

// A lookup is a reference to the Fed, on its way to being replaced.
type lookup struct {
	kv         *etcdwire.KeyValue
	series     *[]byte
	key, form  uint64
	slab, mark int
}

// NewFed returns a Fed that holds about so many bytes at most.
func NewFed(limitBytes int64) *Fed { return &Fed{shelf: shelf{limitBytes: limitBytes}} }

// Part returns a new Fed for one of so many feeds that make up f's, or nil if f is.
func (f *Fed) Part(feeds int) *Fed {
	if f == nil {
		return nil
	}
	return NewFed(f.shelf.limitBytes / int64(feeds))
}

// Begin is for a read of previous values that starts at a revision. It returns the one from which those are held.
func (f *Fed) Begin(revision int64) int64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.from == 0 {
		f.from = max(revision, f.last+1)
	}
	f.shelf.trim(func(*slab, uint64) { f.from, f.ends = max(f.from, f.ends[0]+1), f.ends[1:] })
	return f.from
}

// Skip is for a read whose pages the Fed, which may be nil, will not be given.
func (f *Fed) Skip() {
	if f != nil {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.from, f.ends, f.shelf.slabs, f.shelf.retired = 0, nil, nil, 0
	}
}

// Take has expand call the function that replaces a page's references, and that keeps its values.
// After an error, later reads are told of no value that came before.
func (f *Fed) Take(own *Own, expand func(restore func([]brief.Change) error) error) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	seen := f.last
	err := expand(func(changes []brief.Change) error { return f.restore(changes, own, seen) })
	if err != nil {
		f.from = 0
	}
	if f.copies = f.copies[:0]; cap(f.copies) > 4*shardapi.PageBytes {
		f.copies = nil
	}
	return err
}

func (f *Fed) restore(changes []brief.Change, own *Own, seen int64) error {
	f.pending = f.pending[:0]
	for i := range changes {
		c := &changes[i]
		if f.last = max(f.last, c.KV.Mod); c.KV.Held && !f.copyFrom(own, &c.KV) || c.Prev.Held && !f.restorePrev(c, own) {
			return ErrGone
		}
		if f.from != 0 && c.KV.Mod > seen && (len(c.Edits) > 0 || suitsFed(&c.KV)) {
			f.keep(c)
		}
	}
	return f.lookUp(f.pending)
}

// restorePrev may leave the value to be looked up with others.
func (f *Fed) restorePrev(c *brief.Change, own *Own) bool {
	to, form := parseReference(c.Prev.Value)
	if to != toFed {
		return f.copyFrom(own, &c.Prev)
	}
	l := lookup{kv: &c.Prev, series: &c.PrevEdits, key: hashOf(c.Prev.Key), form: form}
	if len(c.Edits) > 0 { // it is kept with them
		return f.lookUp([]lookup{l}) == nil
	}
	f.pending = append(f.pending, l)
	return true
}

func (f *Fed) copyFrom(own *Own, kv *etcdwire.KeyValue) bool {
	return own.lend(kv, func(record, uint64) {
		f.copies = append(f.copies, kv.Value...)
		kv.Value = f.copies[len(f.copies)-len(kv.Value):]
	}) == nil
}

func (f *Fed) keep(c *brief.Change) {
	whole, seriesBytes := &c.KV, 0
	if len(c.Edits) > 0 {
		whole, seriesBytes = &c.Prev, len(c.PrevEdits)+binary.MaxVarintLen32+len(c.Edits)
	}
	if max(len(whole.Value), seriesBytes) > mostBytes {
		return // no replica sends that
	}
	s, _ := f.shelf.room(len(whole.Value) + seriesBytes)
	if len(s.marks) == 0 {
		f.ends = append(f.ends, 0)
	}
	m := mark{revision: c.KV.Mod, key: hashOf(c.KV.Key), offset: uint32(len(s.data)), size: uint16(len(whole.Value)), packed: whole.Packed}
	if s.data = append(s.data, whole.Value...); len(c.Edits) > 0 {
		start := len(s.data)
		s.data = codec.AppendBytes(append(s.data, c.PrevEdits...), c.Edits)
		m.seriesSize = uint16(len(s.data) - start)
	}
	f.ends[len(f.ends)-1], s.marks = m.revision, append(s.marks, m)
	warm.Room(s.data, len(whole.Value))
}

// lookUp takes each step for a whole group, so that the misses of the processor's cache overlap.
func (f *Fed) lookUp(group []lookup) error {
	kept := f.shelf.slabs[f.shelf.retired:]
	for i := range group {
		l := &group[i]
		if l.slab, _ = slices.BinarySearch(f.ends, l.kv.Mod); l.slab == len(kept) {
			return ErrGone
		}
		marks := kept[l.slab].marks
		l.mark = int(max(0, int64(len(marks)-1)-(f.ends[l.slab]-l.kv.Mod))) // if each revision has one
		warm.Object(&marks[l.mark])
	}
	for i := range group {
		if !group[i].find(kept) {
			return ErrGone
		}
	}
	if slices.ContainsFunc(group, func(l lookup) bool { return l.kv.Packed && len(*l.series) == 0 && formOf(l.kv) != l.form }) {
		return ErrGone
	}
	return nil
}

func (l *lookup) find(kept []*slab) bool {
	if marks := kept[l.slab].marks; marks[l.mark].revision != l.kv.Mod || marks[l.mark].key != l.key {
		l.mark = sort.Search(len(marks), func(i int) bool { return marks[i].revision >= l.kv.Mod })
	}
	for _, s := range kept[l.slab:] {
		for _, m := range s.marks[l.mark:] {
			if m.revision != l.kv.Mod {
				return false
			}
			if m.key == l.key {
				l.kv.Value, l.kv.Packed, l.kv.Held = s.data[m.offset:][:m.size], m.packed, false
				*l.series = s.data[m.offset+uint32(m.size):][:m.seriesSize]
				warm.Room(l.kv.Value[:0], len(l.kv.Value))
				return true
			}
		}
		l.mark = 0
	}
	return false
}

// formOf sums up a packed value's dictionary and size, and is 0 for a plain one. The router unpacks
// what it holds only if the replica would have sent it in that form, and so with a dictionary that serves.
// Edits have a checksum instead.
func formOf(kv *etcdwire.KeyValue) uint64 {
	if !kv.Packed {
		return 0
	}
	id, _ := packing.Header(kv.Value)
	return (uint64(id) + uint64(len(kv.Value))) & math.MaxUint32
}
