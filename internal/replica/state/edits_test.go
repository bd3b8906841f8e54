package state

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"

	"example.com/keyspace.git/internal/wire/brief"
	"example.com/keyspace.git/internal/wire/etcdwire"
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
		put := putCommand(fmt.Sprint("pod", i%keys), value[:valueBytes-i], 0)
		if i%23 != 0 {
			put = packed(put, d)
		}
		s.expect(s.apply(put)[0], shardapi.OK)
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

func TestEditsMakeWayOnlyForNewerOnes(t *testing.T) {
	const limit, first = 100 << 10, math.MaxUint32 - 90*blockChanges // the places wrap
	var s sharedEdits
	place := func(block uint32) uint32 { return first + block*blockChanges }
	for block := range uint32(100) {
		same(t, "a new change has room", s.blockOf(place(block), limit) != nil, true)
	}
	kept := uint32(len(s.blocks))
	same(t, "within a block of the limit", int64(kept-1), limit/s.blocks[0].sizeLocked())
	same(t, "the oldest", s.blockOf(place(100-kept), limit), s.blocks[0])
	same(t, "one before it has none", s.blockOf(place(99-kept), limit) == nil, true)
}

func TestAPreviousValueFromBeforeTheDictionaryCrossesALinkPacked(t *testing.T) {
	s, value := newShard(t), bytes.Repeat([]byte("xyyxy"), 2000)
	s.expect(s.apply(putCommand("pod", value, 0))[0], shardapi.OK)
	d := s.addDictionary(0)
	s.expect(s.apply(packed(putCommand("pod", value[1:], 0), d))[0], shardapi.OK)
	request := shardapi.ChangesRequest{From: 3, Ranges: []shardapi.KeyRange{{}}, PrevKV: true, MaxBytes: 1 << 20}.Append(nil)
	reply := s.ReadFor(Asker{Dictionaries: []packing.ID{d.ID()}, Brief: true, Omit: func(*etcdwire.KeyValue, bool) {}}, shardapi.OpChanges, request, nil)
	sent, _ := shardapi.ParseChanges(reply.Body)
	events, err := brief.Expand(make([]byte, 0, brief.PlainSize(sent.Events)), sent.Events, packing.Set{d}, nil)
	plain, _ := shardapi.ParseChanges(s.Read(shardapi.OpChanges, request, nil).Body)
	if err != nil || !bytes.Equal(events, plain.Events) || len(events) < 2*len(value) || len(sent.Events) > len(value)/2 {
		t.Errorf("%d bytes were sent, and made %d of %d: %v", len(sent.Events), len(events), len(plain.Events), err)
	}
}
