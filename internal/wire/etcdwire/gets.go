package etcdwire

import (
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// The reply to shardapi.OpGets has one of these fields for each key, in order.
const (
	absentField = 1 // empty
	foundField  = 2 // a KeyValue without its key
	passedField = 3 // empty
	largeField  = 4 // empty
)

// mostGetKeyBytes keeps the keys of a batch small.
const mostGetKeyBytes = 1 << 10

// IsPlainGet reports whether a Range asks only what shardapi.OpGets answers: all of one key, as it is now.
func (o *Op) IsPlainGet() bool {
	return len(o.End) == 0 && len(o.Key) <= mostGetKeyBytes && o.Revision <= 0 && !o.KeysOnly && !o.CountOnly && o.InKeyOrder() && !o.Filtered()
}

// AppendAbsent appends the answer for a key that does not exist.
func AppendAbsent(b []byte) []byte { return AppendLength(b, absentField, 0) }

// AppendPassed appends the answer for a key that needs a read of its own.
func AppendPassed(b []byte) []byte { return AppendLength(b, passedField, 0) }

// AppendLarge is AppendPassed for a key whose value is too large for a cheap read.
func AppendLarge(b []byte) []byte { return AppendLength(b, largeField, 0) }

// AppendFound appends the answer for a key that exists.
func AppendFound(b []byte, kv KeyValue) []byte {
	kv.Key = nil
	return kv.Append(b, foundField)
}

// AppendGetResponse takes the next answer, and appends the RangeResponse for its key, without the header.
// The code is Underpriced if the key was passed, or ResponseTooLarge if that was for its size.
func AppendGetResponse(b []byte, answers *codec.Reader, key []byte, dictionaries packing.Set) ([]byte, shardapi.Code) {
	const kvs, count = 2, 4
	var kv KeyValue
	switch field, content := answers.Byte()>>3, answers.Bytes(); {
	case answers.Err() != nil:
	case field == absentField:
		return b, shardapi.OK
	case field == passedField:
		return b, shardapi.Underpriced
	case field == largeField:
		return b, shardapi.ResponseTooLarge
	case field == foundField && kv.Parse(content) == nil:
		kv.Key = key
		if b, err := kv.AppendPlain(b, kvs, dictionaries); err == nil {
			return AppendInt(b, count, 1), shardapi.OK
		}
	}
	return b, shardapi.Malformed
}
