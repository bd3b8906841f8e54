package packing

import (
	"bytes"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
)

// A Trimmer finds the text that some packed values take from their dictionaries. The rest may be that of values which have been deleted.
type Trimmer struct {
	set   Set
	uses  map[*Dictionary]*use
	plain []byte
}

// A use is what some values need of a dictionary.
type use struct {
	names []ID   // in their headers, ascending
	body  []byte // the dictionary's
	mask  []byte // over body: all ones where it is needed, and else zeros
}

var ones = sync.OnceValue(func() []byte { return bytes.Repeat([]byte{0xff}, maxTextBytes) })

// NewTrimmer returns one for values whose dictionaries are all in set.
func NewTrimmer(set Set) *Trimmer { return &Trimmer{set: set, uses: map[*Dictionary]*use{}} }

func (t *Trimmer) useOf(d *Dictionary) *use {
	if t.uses[d] == nil {
		t.uses[d] = &use{body: d.bytes[len(d.bytes)-len(d.text)-symbols:], mask: slices.Concat(ones()[:symbols], make([]byte, len(d.text)))}
	}
	return t.uses[d]
}

// Keep notes what a packed value takes.
func (t *Trimmer) Keep(key, packed []byte) (err error) {
	id, _ := Header(packed)
	d := t.set.For(id)
	if d == nil {
		return ErrCorrupt
	}
	u := t.useOf(d)
	if at, has := slices.BinarySearch(u.names, id); !has {
		u.names = slices.Insert(u.names, at, id)
	}
	t.plain, err = t.set.unpack(t.plain[:0], key, packed, u.mask[symbols:])
	return err
}

// Trimmed returns a dictionary like one of the set, with zeros for its unused text. It has an ID of its own.
func (t *Trimmer) Trimmed(d *Dictionary) *Dictionary { return t.useOf(d).dictionary(nil) }

// Remnants returns what unpacks the kept values under the IDs that they have. A dictionary and its trimmed copies
// share one remnant, unless a value takes a zero from a copy where another takes the text. The order of Keep does not matter.
func (t *Trimmer) Remnants() (remnants Set) {
	var joined []*use
	for _, u := range slices.SortedFunc(maps.Values(t.uses), func(a, b *use) int { return slices.Compare(a.names, b.names) }) {
		if at := slices.IndexFunc(joined, u.agrees); at >= 0 {
			joined[at] = joined[at].join(u)
		} else if len(u.names) > 0 {
			joined = append(joined, u)
		}
	}
	for _, u := range joined {
		head := binary.AppendUvarint([]byte{remnantMark}, uint64(len(u.names)))
		for _, id := range u.names {
			head = appendID(head, id)
		}
		remnants = append(remnants, u.dictionary(head))
	}
	return remnants
}

// agrees reports whether the two have the same bytes wherever both need any.
func (u *use) agrees(other *use) bool {
	if len(u.body) != len(other.body) {
		return false
	}
	for i := range u.body {
		if (u.body[i]^other.body[i])&u.mask[i]&other.mask[i] != 0 {
			return false
		}
	}
	return true
}

func (u *use) join(other *use) *use {
	both := &use{slices.Concat(u.names, other.names), make([]byte, len(u.body)), make([]byte, len(u.body))}
	slices.Sort(both.names)
	for i := range u.body {
		both.body[i], both.mask[i] = u.body[i]&u.mask[i]|other.body[i]&other.mask[i], u.mask[i]|other.mask[i]
	}
	return both
}

func (u *use) dictionary(head []byte) *Dictionary {
	for i, b := range u.body {
		head = append(head, b&u.mask[i])
	}
	d, err := Parse(head)
	if err != nil {
		panic("packing: a trimmed dictionary does not parse")
	}
	return d
}

// AppendRenamed appends a packed value with another ID in its header, which must be that of its dictionary as trimmed.
func AppendRenamed(b, packed []byte, id ID) []byte {
	return append(appendID(b, id), packed[idBytes:]...)
}
