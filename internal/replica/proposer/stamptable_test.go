package proposer

import (
	"math/rand/v2"
	"testing"

	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestAStampTableIsAMapOfTheLatestStamps(t *testing.T) {
	var table stampTable
	model, random := map[keyHash]shardapi.Stamp{}, rand.New(rand.NewPCG(rand.Uint64(), 0))
	for range 20_000 {
		// Many keys share a slot, and some of those are the table's last.
		key, stamp := keyHash(random.Uint64N(50)<<32+random.Uint64N(64)-32), shardapi.Stamp(random.IntN(100))
		if table.warm(key); table.get(key) != model[key] {
			t.Fatalf("key %#x has stamp %d, not %d", key, table.get(key), model[key])
		}
		if table.raise(key, stamp); stamp != 0 {
			model[key] = max(model[key], stamp)
		}
	}
	if table.keys != len(model) {
		t.Errorf("it counts %d keys, not %d", table.keys, len(model))
	}
}

// An op is a flood's get and the write that follows it.
func BenchmarkReadMarks(b *testing.B) {
	var marks readMarks
	var keys [256]keyHash
	var earlier [32][len(keys)]keyHash
	for i := 0; i < b.N; i += len(keys) {
		for j := range keys {
			keys[j] = keyHash(rand.Uint64())
		}
		marks.markEach(keys[:], shardapi.Stamp(i+2))
		written := &earlier[i/len(keys)%len(earlier)]
		marks.warm(written[:])
		for j := range written {
			marks.readSince(scope{keys: written[j : j+1]}, shardapi.Stamp(i))
		}
		*written = keys
	}
}
