package packing

// A Trimmer finds the text that some packed values take from their dictionaries. The rest may be that of values which have been deleted.
type Trimmer struct {
	set   Set
	kept  map[ID][]byte // each used dictionary's Bytes, with zeros for text that no value has taken
	plain []byte
}

// NewTrimmer returns one for values whose dictionaries are all in set.
func NewTrimmer(set Set) *Trimmer { return &Trimmer{set: set, kept: map[ID][]byte{}} }

// Keep notes what a packed value takes.
func (t *Trimmer) Keep(key, packed []byte) (err error) {
	id, _ := Header(packed)
	if t.kept[id] == nil {
		d := t.set.Find(id)
		if d == nil {
			return ErrCorrupt
		}
		t.kept[id] = append(d.bytes[:symbols:symbols], make([]byte, len(d.text))...)
	}
	t.plain, err = t.set.unpack(t.plain[:0], key, packed, t.kept[id][symbols:])
	return err
}

// Trimmed has, by a dictionary's ID, one that has zeros for its unused text. That has an ID of its own.
type Trimmed map[ID]*Dictionary

// Trimmed leaves out the dictionaries that no value has used.
func (t *Trimmer) Trimmed() Trimmed {
	trimmed := Trimmed{}
	for id, kept := range t.kept {
		d, err := Parse(kept)
		if err != nil {
			panic("packing: a trimmed dictionary does not parse")
		}
		trimmed[id] = d
	}
	return trimmed
}

// AppendRenamed appends a packed value with another ID in its header, which must be that of its dictionary as trimmed.
func AppendRenamed(b, packed []byte, id ID) []byte {
	return append(appendID(b, id), packed[idBytes:]...)
}
