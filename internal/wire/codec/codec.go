// Package codec reads and writes the fields of Keyspace's own binary formats:
// unsigned varints, single bytes and length-prefixed byte strings.
//
// A Reader never panics on bad input. After the first fault every read returns
// a zero value, so a decoder reads all its fields and checks Err once.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed is returned by Reader.Err for input that ends inside a field.
var ErrMalformed = errors.New("malformed message")

// AppendUint appends v as a varint.
func AppendUint(b []byte, v uint64) []byte { return binary.AppendUvarint(b, v) }

// AppendInt appends the bits of v as a varint. A negative value takes ten bytes.
func AppendInt(b []byte, v int64) []byte { return binary.AppendUvarint(b, uint64(v)) }

// AppendBool appends v as one byte.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends the length of v, then v.
func AppendBytes[T ~string | ~[]byte](b []byte, v T) []byte {
	return append(AppendUint(b, uint64(len(v))), v...)
}

// A Reader consumes fields from a byte slice. The slices it returns alias that input.
type Reader struct {
	rest []byte
	bad  bool
}

// NewReader returns a Reader of b.
func NewReader(b []byte) Reader { return Reader{rest: b} }

// Uint reads what AppendUint wrote.
func (r *Reader) Uint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Int reads what AppendInt wrote.
func (r *Reader) Int() int64 { return int64(r.Uint()) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if len(r.rest) == 0 {
		r.fail()
		return 0
	}
	v := r.rest[0]
	r.rest = r.rest[1:]
	return v
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Count reads the number of items that follow. Each takes a byte at least, so a
// count that the input cannot hold is a fault, and the result is safe to allocate.
func (r *Reader) Count() int {
	n := r.Uint()
	if n > uint64(len(r.rest)) {
		r.fail()
		return 0
	}
	return int(n)
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Uint()) }

// Take reads so many bytes.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	v := r.rest[:n:n]
	r.rest = r.rest[n:]
	return v
}

// Rest consumes and returns all that is unread.
func (r *Reader) Rest() []byte {
	v := r.rest
	r.rest = nil
	return v
}

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.rest) }

// Err returns ErrMalformed if any read so far has failed.
func (r *Reader) Err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}

func (r *Reader) fail() { r.rest, r.bad = nil, true }
