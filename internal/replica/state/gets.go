package state

import (
	"example.com/keyspace.git/internal/replica/state/mvcc"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// readGets answers OpGets. It passes a key that is fenced, in doubt or large, and any that comes after a page of answers,
// so that no get fails for another, or waits long behind it.
func (x *execution) readGets(body []byte) shardapi.Code {
	var room [mvcc.AheadKeys][]byte
	for r := codec.NewReader(body); r.Len() > 0; {
		keys := room[:0]
		for r.Len() > 0 && len(keys) < len(room) {
			keys = append(keys, r.Bytes())
		}
		if r.Err() != nil {
			return shardapi.Malformed
		}
		x.reader.GetEach(keys, x.view(), x.answerGet)
	}
	return shardapi.OK
}

func (x *execution) answerGet(key []byte, v *mvcc.Version) {
	switch {
	case x.passed[string(key)], x.store.moves.guard.refusesSpan(etcdwire.Span{Key: key}), v != nil && x.store.leases.inDoubt(v.Lease()):
		x.out = etcdwire.AppendPassed(x.out)
	case v == nil:
		x.out = etcdwire.AppendAbsent(x.out)
	case v.PlainSize()+keyValueOverhead > CheapReadWork:
		x.out = etcdwire.AppendLarge(x.out)
	case len(x.out)+x.omitted > shardapi.PageBytes-CheapReadWork:
		x.out = etcdwire.AppendPassed(x.out)
	default:
		kv := v.KeyValue()
		x.fitToAsker(&x.plain[0], &kv)
		x.omitHeld(&kv, false)
		x.out = etcdwire.AppendFound(x.out, kv)
		x.reader.Copied(len(kv.Value))
	}
}
