package etcdwire

import (
	"google.golang.org/protobuf/encoding/protowire"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// Guard returns a Txn that runs a well-formed Put or Txn, unless the key of one of some puts exists and is not on that put's lease.
// It has a level for each of them, whose compares hold if that key is such a one, and whose failure branch has the rest.
func Guard(op shardapi.Op, body []byte, puts []Span) []byte {
	const compare, failure, putRequest, txnRequest = 1, 3, 2, 4
	const result, target, key, version, lease = 1, 2, 3, 4, 8
	const greater, notEqual, ofLease = 1, 3, 4
	request, loans := cutField(body, loansField)
	kind := byte(txnRequest)
	if op == shardapi.OpPut {
		kind = putRequest
	}
	for _, put := range puts {
		exists := AppendBytes(AppendInt(nil, result, greater), key, put.Key)
		exists = protowire.AppendVarint(protowire.AppendTag(exists, version, protowire.VarintType), 0)
		elsewhere := AppendInt(AppendBytes(AppendInt(AppendInt(nil, result, notEqual), target, ofLease), key, put.Key), lease, put.Lease)
		request = AppendBytes(AppendBytes(AppendBytes(nil, compare, exists), compare, elsewhere), failure, AppendBytes(nil, kind, request))
		kind = txnRequest
	}
	return append(request, loans...)
}

// Unguard returns the response of the request inside a Guard of so many puts, or false if that has not run. Neither response has a header.
func Unguard(response []byte, puts int) (inner []byte, ran bool) {
	const header, responses = 1, 3
	for range puts {
		_, only := cutField(response, responses)
		if len(only) == 0 {
			return nil, false
		}
		response = firstData(firstData(only))
	}
	inner, _ = cutField(response, header)
	return inner, true
}

func firstData(message []byte) []byte {
	f := fields{rest: message}
	f.next()
	return f.data
}

// cutField returns copies of a message without a field, and of that field with its tags.
func cutField(message []byte, number uint64) (rest, field []byte) {
	for f := (fields{rest: message}); f.next(); message = f.rest {
		if whole := message[:len(message)-len(f.rest)]; f.tag>>3 == number {
			field = append(field, whole...)
		} else {
			rest = append(rest, whole...)
		}
	}
	return rest, field
}
