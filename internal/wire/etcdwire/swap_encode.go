package etcdwire

import (
	"encoding/binary"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"
)

// A Swap is one of kube-apiserver's three transactions: create, update or delete.
type Swap struct {
	Key      []byte
	Expected int64 // the key's mod_revision; 0 to create it
	Lease    int64
	Read     bool // read the key if the comparison fails
}

// Append appends the TxnRequest. appendValue appends the value to put, and is nil to delete the key.
func (s Swap) Append(b []byte, appendValue func([]byte) []byte) []byte {
	const (
		compare, success, failure        = 1, 2, 3 // TxnRequest
		target, comparedKey, modRevision = 2, 3, 6 // Compare
		key, value, lease, limit         = 1, 2, 3, 3
	)
	start := len(b)
	b = AppendBytes(AppendInt(b, target, int64(pb.Compare_MOD)), comparedKey, s.Key)
	b = protowire.AppendVarint(protowire.AppendTag(b, modRevision, protowire.VarintType), uint64(s.Expected))
	b = enclose(b, start, compare)

	start = len(b)
	b = AppendBytes(b, key, s.Key)
	if appendValue == nil {
		b = enclose(b, start, byte(Delete))
	} else {
		valueStart := len(b)
		b = enclose(appendValue(b), valueStart, value)
		b = enclose(AppendInt(b, lease, s.Lease), start, byte(Put))
	}
	b = enclose(b, start, success)

	if s.Read {
		start = len(b)
		b = AppendInt(AppendBytes(b, key, s.Key), limit, 1)
		b = enclose(enclose(b, start, byte(Range)), start, failure)
	}
	return b
}

// enclose makes b[start:] the content of a field.
func enclose(b []byte, start int, field byte) []byte {
	var prefix [1 + binary.MaxVarintLen64]byte
	return slices.Insert(b, start, AppendLength(prefix[:0], field, len(b)-start)...)
}
