package mirror

import (
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

// A Txn from before the shard had stripes deleted every key, and put it again.
func TestJoinedChangesKeepEachKeysOrder(t *testing.T) {
	const keys, revision = 40, 7
	lists := make([][]etcdwire.KeyValue, 2)
	for version := range int64(2) {
		for i := range keys {
			lists[i%2] = append(lists[i%2], etcdwire.KeyValue{Key: []byte{byte(1 + i)}, Mod: revision, Version: version})
		}
	}
	joined, err := etcdwire.ParseKeyValues(joinChanges(lists, revision, 1<<20).KVs)
	if err != nil || len(joined) != 2*keys {
		t.Fatalf("%d changes: %v", len(joined), err)
	}
	next := map[string]int64{}
	for _, kv := range joined {
		if kv.Version != next[string(kv.Key)] {
			t.Fatalf("the put of %q comes before its deletion", kv.Key)
		}
		next[string(kv.Key)]++
	}
}
