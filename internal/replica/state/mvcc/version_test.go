package mvcc

import (
	"math"
	"reflect"
	"testing"

	"example.com/keyspace.git/internal/wire/etcdwire"
)

func TestVersionsKeepNumbersOfEverySize(t *testing.T) {
	var vs versions
	defer vs.Close()
	edges := []int64{0, 1, 2, 1<<countBits - 1, 1 << countBits, 1<<(64-countBits) - 1, 1 << (64 - countBits), 1<<(64-countBits) + 1, math.MaxInt64, -1}
	for i := range 10_000 {
		kv := etcdwire.KeyValue{
			Key: []byte("key"), Value: []byte("value"),
			Mod: edges[i%10], Create: edges[i/10%10], Version: edges[i/100%10], Lease: edges[i/1000],
		}
		for _, revision := range []int64{kv.Mod, 7} {
			_, v := vs.add(&kv, revision)
			v.mark(logged | replaced)
			if !reflect.DeepEqual(v.KeyValue(), kv) || v.Mod != revision || v.Loaded() != (revision == 7) || v.Deleted() != (kv.Version == 0) {
				t.Fatalf("%+v at revision %d became %+v", kv, revision, v.KeyValue())
			}
		}
	}
}
