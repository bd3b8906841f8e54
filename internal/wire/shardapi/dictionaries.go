package shardapi

import (
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/packing"
)

// ParseDictionaries returns those that an answer to OpDictionaries lists, but for any that is malformed. held are the ones that its asker named.
func ParseDictionaries(answer []byte, held packing.Set) (set packing.Set) {
	for r := codec.NewReader(answer); r.Len() > 0; {
		if d, stored := held.Find(packing.ID(r.Uint())), r.Bytes(); d != nil {
			set = append(set, d)
		} else if d, err := packing.Parse(stored); err == nil {
			set = append(set, d)
		}
	}
	return set
}

// ListedDictionaries returns the IDs in an answer to OpDictionaries.
func ListedDictionaries(answer []byte) (ids []packing.ID) {
	for r := codec.NewReader(answer); r.Len() > 0; r.Bytes() {
		ids = append(ids, packing.ID(r.Uint()))
	}
	return ids
}
