// Package brief is the form in which changes travel from a replica to a router.
//
// A replica writes each change once for every router, so the form is quick to write, and leaves nothing
// for a compressor: values stay packed, are edits or are left out, and the rest is told by how it differs from the change before.
// Each change is, in varints but for the first:
//
//	a byte of flags
//	how many bytes the key shares with the last, and the rest of it
//	the revision, less the last
//	the key-value: its version and, unless that is 0, its age in revisions, its TTL lease if flagged, and its value
//	if flagged, the revisions since the previous key-value, and that in the same form
//
// The last four bytes are the size of the same changes as a WatchResponse's events. No changes take no bytes.
package brief

import (
	"encoding/binary"
	"math/bits"

	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// These are a key-value's flags. Those of the previous one are shifted by prevShift.
const (
	present = 1 << iota
	packed
	held
	otherLease // than the key-value before

	edited = packed | held // the value is edits to the previous one

	prevShift = 4
	sizeBytes = 4
)

// A Writer writes the changes of one page.
type Writer struct {
	key             []byte
	revision, lease int64
}

// Reset begins a page.
func (w *Writer) Reset() { *w = Writer{key: w.key[:0]} }

// Append is etcdwire.AppendEvent. Any edits take the place of kv's value, unless that is held.
func (w *Writer) Append(b []byte, kv, prev *etcdwire.KeyValue, edits []byte) []byte {
	if edits != nil && !kv.Held {
		kv = new(*kv)
		kv.Value, kv.Packed, kv.Held = edits, true, true
	}
	start, shared := len(b), sharedBytes(w.key, kv.Key)
	b = codec.AppendBytes(codec.AppendUint(append(b, 0), uint64(shared)), kv.Key[shared:])
	b, flags := w.appendKeyValue(codec.AppendInt(b, kv.Mod-w.revision), kv)
	w.key, w.revision, b[start] = append(w.key[:shared], kv.Key[shared:]...), kv.Mod, flags
	if prev != nil {
		b, flags = w.appendKeyValue(codec.AppendInt(b, kv.Mod-prev.Mod), prev)
		b[start] |= flags << prevShift
	}
	return b
}

func (w *Writer) appendKeyValue(b []byte, kv *etcdwire.KeyValue) (_ []byte, flags byte) {
	if b, flags = codec.AppendInt(b, kv.Version), present; kv.Version == 0 {
		return b, flags
	}
	if b = codec.AppendInt(b, kv.Mod-kv.Create); kv.Lease != w.lease {
		b, w.lease, flags = codec.AppendInt(b, kv.Lease), kv.Lease, flags|otherLease
	}
	if kv.Packed {
		flags |= packed
	}
	if kv.Held {
		flags |= held
	}
	return codec.AppendBytes(b, kv.Value), flags
}

// End ends a page whose events have so many bytes once expanded.
func End(b []byte, plainBytes int) []byte {
	if plainBytes == 0 {
		return b
	}
	return binary.LittleEndian.AppendUint32(b, uint32(plainBytes))
}

func sharedBytes(a, b []byte) (n int) {
	most := min(len(a), len(b))
	for ; n+8 <= most; n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}
