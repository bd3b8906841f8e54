package etcdwire

import "google.golang.org/protobuf/encoding/protowire"

// A tag is a field's number and wire type, as encoded. A field whose wire type
// is not the expected one matches no tag and is skipped, as protobuf requires.
const (
	varintField = uint64(protowire.VarintType)
	bytesField  = uint64(protowire.BytesType)
)

// fields steps through a message. After next, tag names the field, and number
// or data holds its value.
type fields struct {
	rest   []byte
	tag    uint64
	number int64
	data   []byte
	bad    bool
}

func (f *fields) next() bool { return len(f.rest) > 0 && f.read() }

// read takes the usual field by itself: a tag of one byte, and a number or length of one or two.
func (f *fields) read() bool {
	b := f.rest
	if len(b) < 3 || int8(b[0]) < 1<<3 || b[1]&b[2] >= 0x80 {
		return f.readAny()
	}
	tag, n, rest := uint64(b[0]), int(b[1]), b[2:]
	if n >= 0x80 {
		n, rest = n&0x7f|int(b[2])<<7, b[3:]
	}
	switch {
	case tag&7 == bytesField && n <= len(rest):
		f.tag, f.data, f.rest = tag, rest[:n], rest[n:]
	case tag&7 == varintField:
		f.tag, f.number, f.rest = tag, int64(n), rest
	default:
		return f.readAny()
	}
	return true
}

func (f *fields) readAny() bool {
	b := f.rest
	tag, n := uint64(b[0]), 1
	if tag >= 0x80 {
		tag, n = protowire.ConsumeVarint(b)
	}
	if n < 0 || tag>>3 == 0 || tag>>3 > uint64(protowire.MaxValidNumber) {
		f.bad = true
		return false
	}
	b = b[n:]
	switch tag & 7 {
	case varintField:
		var v uint64
		v, n = protowire.ConsumeVarint(b)
		f.number = int64(v)
	case bytesField:
		f.data, n = protowire.ConsumeBytes(b)
	default:
		number, typ := protowire.DecodeTag(tag)
		n = protowire.ConsumeFieldValue(number, typ, b)
	}
	if n < 0 {
		f.bad = true
		return false
	}
	f.tag, f.rest = tag, b[n:]
	return true
}

// AppendInt appends an integer field, or nothing if v is zero. The field's number must be below 16.
func AppendInt(b []byte, field byte, v int64) []byte {
	if v == 0 {
		return b
	}
	return protowire.AppendVarint(append(b, field<<3|byte(varintField)), uint64(v))
}

// AppendLength begins a field of n bytes. The field's number must be below 16.
func AppendLength(b []byte, field byte, n int) []byte {
	return protowire.AppendVarint(append(b, field<<3|byte(bytesField)), uint64(n))
}

// AppendBytes appends a bytes field, or nothing if v is empty. The field's number must be below 16.
func AppendBytes(b []byte, field byte, v []byte) []byte {
	if len(v) == 0 {
		return b
	}
	return append(AppendLength(b, field, len(v)), v...)
}

// Int returns the integer field of a message, and false if the message is malformed.
func Int(message []byte, field byte) (v int64, ok bool) {
	f := fields{rest: message}
	for f.next() {
		if f.tag == uint64(field)<<3|varintField {
			v = f.number
		}
	}
	return v, !f.bad
}

// Bytes returns the bytes field of a message, or nil.
func Bytes(message []byte, field byte) (v []byte) {
	for f := (fields{rest: message}); f.next(); {
		if f.tag == uint64(field)<<3|bytesField {
			v = f.data
		}
	}
	return v
}

func sizeInt(v int64) int {
	if v == 0 {
		return 0
	}
	return 1 + protowire.SizeVarint(uint64(v))
}

func sizeBytes(n int) int {
	if n == 0 {
		return 0
	}
	return 1 + protowire.SizeBytes(n)
}
