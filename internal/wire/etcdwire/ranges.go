package etcdwire

import (
	"slices"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// KeyRange turns etcd's convention for a key and an end into a half-open range.
func KeyRange(key, end []byte) shardapi.KeyRange {
	switch string(end) {
	case "":
		end = append(slices.Clip(key), 0)
	case "\x00":
		end = nil
	}
	return shardapi.KeyRange{Start: key, End: end}
}

// PrefixEnd returns the first key after all that have the prefix, or nil if there is none.
func PrefixEnd(prefix string) []byte {
	for end := []byte(prefix); len(end) > 0; end = end[:len(end)-1] {
		if last := &end[len(end)-1]; *last != 0xff {
			*last++
			return end
		}
	}
	return nil
}

// EncodeRange makes a RangeRequest. With only a key and an end, that is also the DeleteRangeRequest for those keys.
func EncodeRange(op Op) []byte {
	b := make([]byte, 0, len(op.Key)+len(op.End)+32)
	b = AppendBytes(AppendBytes(b, 1, op.Key), 2, op.End)
	for i, v := range [...]int64{
		op.Limit, op.Revision, int64(op.SortOrder), int64(op.SortTarget),
		Flag(op.Serializable), Flag(op.KeysOnly), Flag(op.CountOnly),
		op.MinMod, op.MaxMod, op.MinCreate, op.MaxCreate,
	} {
		b = AppendInt(b, byte(3+i), v)
	}
	return b
}

// Flag returns the integer that stands for a bool on the wire.
func Flag(set bool) int64 {
	if set {
		return 1
	}
	return 0
}
