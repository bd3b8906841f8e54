package mvcc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"example.com/keyspace.git/internal/replica/state/arena"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// The keys extend each other, mostly with zeros, so that they tie for many rounds and end where others go on.
func TestSorterAgreesWithComparingKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var vs versions
	defer vs.Close()
	var s sorter
	for _, n := range []int{1, 3, 4, 64, 3000} {
		keys := [][]byte{{0}}
		for len(keys) < n {
			key := slices.Concat(keys[random.IntN(len(keys))], make([]byte, random.IntN(12)), []byte{0, 1, 255}[random.IntN(3):][:1])
			if !slices.ContainsFunc(keys, func(k []byte) bool { return bytes.Equal(k, key) }) {
				keys = append(keys, key)
			}
		}
		refs := make([]arena.Ref, n)
		for i, j := range random.Perm(n) {
			refs[i], _ = vs.add(&etcdwire.KeyValue{Key: keys[j], Mod: 1}, 1)
		}
		s.sort(&vs, refs)
		slices.SortFunc(keys, bytes.Compare)
		if !slices.EqualFunc(refs, keys, func(ref arena.Ref, key []byte) bool { return bytes.Equal(vs.at(ref).Key(), key) }) {
			t.Errorf("%d keys are out of order", n)
		}
	}
}
