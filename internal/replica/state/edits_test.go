package state

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"example.com/keyspace.git/internal/wire/packing"
	"example.com/keyspace.git/internal/wire/shardapi"
)

func TestFeedsShareEditsThatMakeTheSameEvents(t *testing.T) {
	const keys, updates, valueBytes = 5, 200, 12_000
	s, random := newShard(t), rand.New(rand.NewPCG(1, 2))
	d := s.addDictionary(0)
	var values [keys][valueBytes]byte
	for i := range updates {
		value := values[i%keys][:]
		for j := range value {
			if i < keys || i%37 == 0 || j/30 == i {
				value[j] = 'x' + byte(random.IntN(2))
			}
		}
		s.expect(s.apply(packed(putCommand(fmt.Sprint("pod", i%keys), value[:valueBytes-i], 0), d))[0], shardapi.OK)
	}
	ask := func(from int64) []byte {
		return shardapi.ChangesRequest{From: from, Ranges: []shardapi.KeyRange{{}}, PrevKV: true, MaxBytes: 1 << 30}.Append(nil)
	}
	var feeds sync.WaitGroup
	for from := range int64(8) {
		feeds.Go(func() {
			if answer(s.readUnpacking(packing.Set{d}, shardapi.OpChanges, ask(2+from))) != answer(s.Read(shardapi.OpChanges, ask(2+from), nil)) {
				t.Errorf("feed %d got other events", from)
			}
		})
	}
	feeds.Wait()
	size := func(edits bool) int {
		return len(s.ReadFor(Asker{Dictionaries: []packing.ID{d.ID()}, Brief: true, Edits: edits}, shardapi.OpChanges, ask(2), nil).Body)
	}
	if whole, edited := size(false), size(true); edited > whole*2/3 {
		t.Errorf("the changes take %d bytes, and %d with edits", whole, edited)
	}
}
