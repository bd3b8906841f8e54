package etcdwire

import (
	"slices"

	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// packedField takes the place of a KeyValue's value between a replica and a router. No client sees it.
const packedField = 7

// editsField, in an event, takes the place of prev_kv's value: it has the edits that make that of kv's. No client sees it either.
const editsField = 4

// FirstPut returns the only put whose value may be packed, or nil.
func (r *Request) FirstPut() *Op {
	for i := range r.Ops {
		if r.Ops[i].Kind == Put {
			return &r.Ops[i]
		}
	}
	return nil
}

// ParseCommand is Parse for a write, whose first put gets the command's packed value if there is one.
func (r *Request) ParseCommand(c *shardapi.Command) error {
	if err := r.Parse(c.Op, c.Body); err != nil || len(c.Packed) == 0 {
		return err
	}
	put := r.FirstPut()
	if _, size := packing.Header(c.Packed); put == nil || put.IgnoreValue || size == 0 || size > MaxRequestBytes {
		return ErrMalformed
	}
	put.Value, put.Packed = c.Packed, true
	return nil
}

// AppendWithout appends a message with one field emptied, at whatever depth that is. The field is named by
// its content, which must be a part of the message's own memory. It reports false, and returns b, if not.
func AppendWithout(b, message, content []byte) ([]byte, bool) {
	for f := (fields{rest: message}); ; {
		start := len(message) - len(f.rest)
		if !f.next() {
			return b, false
		}
		// Slices of one array differ in capacity by how far apart they begin.
		offset := cap(f.data) - cap(content)
		if f.tag&7 != bytesField || f.tag >= 0x80 || offset < 0 || offset >= len(f.data) || &f.data[offset] != &content[0] {
			continue
		}
		b = append(b, message[:start]...)
		inner := len(b)
		if len(f.data) != len(content) {
			var ok bool
			if b, ok = AppendWithout(b, f.data, content); !ok {
				return b[:inner-start], false
			}
		}
		var room [8]byte
		b = slices.Insert(b, inner, AppendLength(room[:0], byte(f.tag>>3), len(b)-inner)...)
		return append(b, f.rest...), true
	}
}

// PlainSize returns the length of a value as its client knows it.
func PlainSize(value []byte, packed bool) int {
	if !packed {
		return len(value)
	}
	_, size := packing.Header(value)
	return size
}

func (kv *KeyValue) plainSize() int { return kv.sizeWith(PlainSize(kv.Value, kv.Packed)) }

// PlainFieldSize returns how many bytes AppendPlain adds.
func (kv *KeyValue) PlainFieldSize() int { return sizeBytes(kv.plainSize()) }

// AppendPlain is Append, but unpacks the value if need be.
func (kv *KeyValue) AppendPlain(b []byte, field byte, dictionaries packing.Set) ([]byte, error) {
	if !kv.Packed {
		return kv.Append(b, field), nil
	}
	size := PlainSize(kv.Value, true)
	b, err := dictionaries.Unpack(AppendLength(kv.appendHead(b, field, kv.sizeWith(size)), 5, size), kv.Key, kv.Value)
	return AppendInt(b, 6, kv.Lease), err
}

// A Stretch is some of a RangeResponse's kvs, or of a WatchResponse's events.
type Stretch struct {
	Elements  []byte
	PlainSize int
}

// cut makes at most so many stretches of about equal size. It returns none unless something is packed.
// An element that measure cannot parse is left for the unpacking to report.
func cut(elements []byte, most int, measure func(element []byte) (plainSize int, packed bool)) (stretches []Stretch) {
	anyPacked, each, rest, size := false, len(elements)/most+1, elements, 0
	for f := (fields{rest: elements}); f.next(); {
		plainSize, packed := measure(f.data)
		size, anyPacked = size+plainSize, anyPacked || packed
		if length := len(rest) - len(f.rest); length >= each {
			stretches, rest, size = append(stretches, Stretch{rest[:length], size}), f.rest, 0
		}
	}
	if !anyPacked {
		return nil
	}
	return append(stretches, Stretch{rest, size})
}

// CutKeyValues cuts a RangeResponse's kvs into at most so many stretches, or none if no value is packed.
func CutKeyValues(kvs []byte, most int) []Stretch {
	var kv KeyValue
	return cut(kvs, most, func(element []byte) (int, bool) {
		_ = kv.Parse(element)
		return kv.PlainFieldSize(), kv.Packed
	})
}

// UnpackKeyValues appends a RangeResponse's kvs, with every value plain.
func UnpackKeyValues(b, kvs []byte, dictionaries packing.Set) (_ []byte, err error) {
	var kv KeyValue
	f := fields{rest: kvs}
	for err == nil && f.next() {
		if err = kv.Parse(f.data); err == nil {
			b, err = kv.AppendPlain(b, 2, dictionaries)
		}
	}
	if f.bad {
		err = ErrMalformed
	}
	return b, err
}

// A parsedEvent is an element of a WatchResponse's events. It has a prev if that has a key.
type parsedEvent struct {
	kv, prev KeyValue
	edits    []byte
}

// AppendEditedEvent is AppendEvent for a put whose prev has edits in place of its value.
func AppendEditedEvent(b []byte, kv *KeyValue, prev KeyValue, edits []byte) []byte {
	prev.Value, prev.Packed = nil, false
	b = kv.Append(beginEvent(b, false, kv.FieldSize()+prev.FieldSize()+sizeBytes(len(edits))), 2)
	return AppendBytes(prev.Append(b, 3), editsField, edits)
}

// plainSize returns the size of the event's key-values once unpacked.
func (e *parsedEvent) plainSize() int {
	if e.edits != nil {
		return e.kv.PlainFieldSize() + sizeBytes(e.prev.sizeWith(packing.EditedSize(e.edits)))
	}
	return e.kv.PlainFieldSize() + e.prev.PlainFieldSize()
}

// appendEditedPrev needs b to end in the event's plain kv.
func (e *parsedEvent) appendEditedPrev(b []byte) ([]byte, error) {
	end := len(b) - sizeInt(e.kv.Lease)
	from, size := b[end-PlainSize(e.kv.Value, e.kv.Packed):end], packing.EditedSize(e.edits)
	b, err := packing.ApplyEdits(AppendLength(e.prev.appendHead(b, 3, e.prev.sizeWith(size)), 5, size), from, e.edits)
	return AppendInt(b, 6, e.prev.Lease), err
}

func (e *parsedEvent) parse(b []byte) (err error) {
	*e = parsedEvent{}
	f := fields{rest: b}
	for err == nil && f.next() {
		switch f.tag {
		case 2<<3 | bytesField:
			err = e.kv.Parse(f.data)
		case 3<<3 | bytesField:
			err = e.prev.Parse(f.data)
		case editsField<<3 | bytesField:
			e.edits = f.data
		}
	}
	if f.bad {
		return ErrMalformed
	}
	return err
}

// parseWith is parse, and replaces references.
func (e *parsedEvent) parseWith(b []byte, values HeldValues) error {
	err := e.parse(b)
	if err == nil && (!values.restore(&e.kv) || !values.restore(&e.prev)) {
		return ErrMalformed
	}
	return err
}

// CutEvents is CutKeyValues for a WatchResponse's events.
func CutEvents(events []byte, most int, values HeldValues) []Stretch {
	var e parsedEvent
	return cut(events, most, func(element []byte) (int, bool) {
		_ = e.parseWith(element, values)
		var room [16]byte
		size := e.plainSize()
		return len(beginEvent(room[:0], e.kv.Version == 0, size)) + size, e.kv.Packed || e.prev.Packed || e.edits != nil || len(values) > 0
	})
}

// UnpackEvents appends a WatchResponse's events, with every value plain.
func UnpackEvents(b, events []byte, dictionaries packing.Set, values HeldValues) (_ []byte, err error) {
	var e parsedEvent
	f := fields{rest: events}
	for err == nil && f.next() {
		if err = e.parseWith(f.data, values); err == nil {
			b, err = e.kv.AppendPlain(beginEvent(b, e.kv.Version == 0, e.plainSize()), 2, dictionaries)
		}
		if err == nil && e.edits != nil {
			b, err = e.appendEditedPrev(b)
		} else if err == nil && len(e.prev.Key) > 0 {
			b, err = e.prev.AppendPlain(b, 3, dictionaries)
		}
	}
	if f.bad {
		err = ErrMalformed
	}
	return b, err
}
