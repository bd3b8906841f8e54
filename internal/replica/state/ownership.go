package state

import (
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// own records the keys that the shard owns. Once it has some it can only give keys up,
// so no process with an old cluster file can take a split back.
func (s *Store) own(body []byte) shardapi.Code {
	owned, err := shardapi.ParseOwnership(body)
	if err != nil || s.guard.owned != nil && !s.guard.owned.Includes(owned) {
		return shardapi.Malformed
	}
	s.guard.owned = &owned
	return shardapi.OK
}

// discard deletes keys that the shard has given up.
func (s *Store) discard(body []byte) shardapi.Code {
	r := codec.NewReader(body)
	keys := shardapi.ReadKeyRange(&r)
	if r.Err() != nil || s.guard.owned == nil || s.guard.owned.Overlaps(keys) {
		return shardapi.Malformed
	}
	if s.db.DeleteRange(keys, s.revision+1) > 0 {
		s.advance()
	}
	return shardapi.OK
}
