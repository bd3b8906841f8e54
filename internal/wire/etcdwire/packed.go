package etcdwire

import (
	"slices"

	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// packedField takes the place of a KeyValue's value between a replica and a router. No client sees it.
const packedField = 7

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
	request, _ := cutGuards(message)
	for f := (fields{rest: request}); ; {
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

// A Stretch is some of a RangeResponse's kvs.
type Stretch struct {
	Elements  []byte
	PlainSize int
}

// CutKeyValues cuts a RangeResponse's kvs into at most so many stretches of about equal size. It returns none unless something is packed.
// An element that does not parse is left for the unpacking to report.
func CutKeyValues(elements []byte, most int) (stretches []Stretch) {
	var kv KeyValue
	anyPacked, each, rest, size := false, len(elements)/most+1, elements, 0
	for f := (fields{rest: elements}); f.next(); {
		_ = kv.Parse(f.data)
		size, anyPacked = size+kv.PlainFieldSize(), anyPacked || kv.Packed
		if length := len(rest) - len(f.rest); length >= each {
			stretches, rest, size = append(stretches, Stretch{rest[:length], size}), f.rest, 0
		}
	}
	if !anyPacked {
		return nil
	}
	return append(stretches, Stretch{rest, size})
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

// PlainEventSize returns how many bytes AppendPlainEvent adds.
func PlainEventSize(kv, prev *KeyValue) int {
	if prev == nil {
		return EventSizeWith(kv, nil, PlainSize(kv.Value, kv.Packed), 0)
	}
	return EventSizeWith(kv, prev, PlainSize(kv.Value, kv.Packed), PlainSize(prev.Value, prev.Packed))
}

// EventSizeWith is PlainEventSize for values of other sizes.
func EventSizeWith(kv, prev *KeyValue, valueBytes, prevBytes int) int {
	size := sizeBytes(kv.sizeWith(valueBytes))
	if prev != nil {
		size += sizeBytes(prev.sizeWith(prevBytes))
	}
	if kv.Version == 0 {
		size += sizeInt(1)
	}
	return sizeBytes(size)
}

func plainFieldsSize(kv, prev *KeyValue) int {
	if prev == nil {
		return kv.PlainFieldSize()
	}
	return kv.PlainFieldSize() + prev.PlainFieldSize()
}

// AppendPlainEvent is AppendEvent, but unpacks the values if need be.
func AppendPlainEvent(b []byte, kv, prev *KeyValue, dictionaries packing.Set) ([]byte, error) {
	b, err := kv.AppendPlain(beginEvent(b, kv.Version == 0, plainFieldsSize(kv, prev)), 2, dictionaries)
	if err != nil || prev == nil {
		return b, err
	}
	return prev.AppendPlain(b, 3, dictionaries)
}
