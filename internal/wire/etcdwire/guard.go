package etcdwire

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"example.com/keyspace.git/internal/wire/shardapi"
)

// guardsPrefix begins a write with guarded puts. No message begins with a zero, so a build that knows no guards refuses the write.
const guardsPrefix = "\x00guards"

// WithGuards returns a copy of a Put or Txn that fails if it would move the existing key of a guarded put to another lease.
// guards has a byte for each put up to the last guarded one, which is 1 if it is guarded.
func WithGuards(request, guards []byte) []byte {
	return append(protowire.AppendBytes([]byte(guardsPrefix), guards), request...)
}

func cutGuards(body []byte) (request, guards []byte) {
	if rest, ok := bytes.CutPrefix(body, []byte(guardsPrefix)); ok {
		if guards, n := protowire.ConsumeBytes(rest); len(guards) > 0 {
			return rest[n:], guards
		}
	}
	return body, nil
}

func (r *Request) markGuarded(guards []byte) {
	r.HasGuards = len(guards) > 0
	for i := 0; len(guards) > 0 && i < len(r.Ops); i++ {
		if r.Ops[i].Kind == Put {
			r.Ops[i].Guarded, guards = guards[0] == 1, guards[1:]
		}
	}
}

// Guard stands in for WithGuards until an upgrade is final.
// It returns a Txn that runs a well-formed Put or Txn, unless the key of one of some puts exists and is not on that put's lease.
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
