package state

import (
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// own records the keys that the shard owns. Once it has some it can only give keys up,
// so no process with an old cluster file can take a split back.
func (m *moves) own(body []byte) shardapi.Code {
	owned, err := shardapi.ParseOwnership(body)
	if err != nil || m.guard.owned != nil && !m.guard.owned.Includes(owned) {
		return shardapi.Malformed
	}
	m.guard.owned = &owned
	return shardapi.OK
}

// discard deletes keys that the shard has given up.
func (m *moves) discard(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	keys := shardapi.ReadKeyRange(&r)
	if r.Err() != nil || m.guard.owned == nil || m.guard.owned.Overlaps(keys) {
		return shardapi.Malformed
	}
	if m.db.DeleteRange(keys, m.revision+1) > 0 {
		m.advance()
	}
	return shardapi.OK
}
