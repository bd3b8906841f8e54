package etcdwire

import "slices"

// AppendHeader appends the header field of any response.
func AppendHeader(b []byte, clusterID, memberID uint64, revision int64, term uint64) []byte {
	b = AppendLength(b, 1, 0) // four integers always fit a one-byte length
	start := len(b)
	b = AppendInt(AppendInt(b, 1, int64(clusterID)), 2, int64(memberID))
	b = AppendInt(AppendInt(b, 3, revision), 4, int64(term))
	b[start-1] = byte(len(b) - start)
	return b
}

// WrapResponse makes b[start:], a response without its header, one of a TxnResponse's responses.
func WrapResponse(b []byte, start int, kind Kind, revision int64) []byte {
	var room [48]byte
	size := len(b) - start + 2 + sizeInt(revision)
	prefix := AppendLength(AppendLength(room[:0], 3, sizeBytes(size)), byte(kind), size)
	return slices.Insert(b, start, AppendHeader(prefix, 0, 0, revision, 0)...)
}

// A KeyValue is etcd's message of that name. A deletion has only Key and Mod.
type KeyValue struct {
	Key, Value                  []byte
	Create, Mod, Version, Lease int64
	Packed                      bool // Value is in the form of package packing, which no client may be sent
	Held                        bool // Value is a reference of package held, likewise
}

func (kv *KeyValue) size() int { return kv.sizeWith(len(kv.Value)) }

func (kv *KeyValue) sizeWith(valueBytes int) int {
	return sizeBytes(len(kv.Key)) + sizeInt(kv.Create) + sizeInt(kv.Mod) + sizeInt(kv.Version) +
		sizeBytes(valueBytes) + sizeInt(kv.Lease)
}

// FieldSize returns how many bytes Append adds.
func (kv *KeyValue) FieldSize() int { return sizeBytes(kv.size()) }

// Append appends kv as a message field. The field's number must be below 16.
func (kv *KeyValue) Append(b []byte, field byte) []byte {
	valueField := byte(5)
	if kv.Packed {
		valueField = packedField
	} else if kv.Held {
		valueField = heldField
	}
	return AppendInt(AppendBytes(kv.appendHead(b, field, kv.size()), valueField, kv.Value), 6, kv.Lease)
}

// appendHead appends all that comes before the value.
func (kv *KeyValue) appendHead(b []byte, field byte, size int) []byte {
	b = AppendBytes(AppendLength(b, field, size), 1, kv.Key)
	return AppendInt(AppendInt(AppendInt(b, 2, kv.Create), 3, kv.Mod), 4, kv.Version)
}

// Parse reads the content of a KeyValue message into kv.
func (kv *KeyValue) Parse(b []byte) error {
	*kv = KeyValue{}
	f := fields{rest: b}
	for f.next() {
		switch f.tag {
		case 1<<3 | bytesField:
			kv.Key = f.data
		case 2<<3 | varintField:
			kv.Create = f.number
		case 3<<3 | varintField:
			kv.Mod = f.number
		case 4<<3 | varintField:
			kv.Version = f.number
		case 5<<3 | bytesField:
			kv.Value = f.data
		case 6<<3 | varintField:
			kv.Lease = f.number
		case packedField<<3 | bytesField:
			kv.Value, kv.Packed = f.data, true
		case heldField<<3 | bytesField:
			kv.Value, kv.Held = f.data, true
		}
	}
	if f.bad {
		return ErrMalformed
	}
	return nil
}

// ParseNext reads the first of a RangeResponse's kvs into kv, and returns the others.
func (kv *KeyValue) ParseNext(kvs []byte) (rest []byte, err error) {
	f := fields{rest: kvs}
	if !f.next() {
		return nil, ErrMalformed
	}
	return f.rest, kv.Parse(f.data)
}

// ParseKeyValues reads the kvs of a RangeResponse.
func ParseKeyValues(b []byte) (kvs []KeyValue, err error) {
	f := fields{rest: b}
	for f.next() {
		if f.tag == 2<<3|bytesField {
			kvs = append(kvs, KeyValue{})
			if err := kvs[len(kvs)-1].Parse(f.data); err != nil {
				return nil, err
			}
		}
	}
	if f.bad {
		return nil, ErrMalformed
	}
	return kvs, nil
}
