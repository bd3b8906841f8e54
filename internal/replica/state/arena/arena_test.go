package arena

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"unsafe"
)

func TestClassesFitAndWasteLittle(t *testing.T) {
	slotOf := map[int]int{}
	for size := 1; size < 5<<20; size += 1 + size/500 {
		index, slot := classOf(size)
		if slot < size || slot%16 != 0 || slot > size+max(15, size/16) || slotOf[index] != 0 && slotOf[index] != slot {
			t.Fatalf("size %d gets class %d with slots of %d", size, index, slot)
		}
		slotOf[index] = slot
	}
}

func TestBlocksKeepTheirContentWhileMemoryReturns(t *testing.T) {
	var a Arena
	defer a.Close()
	random := rand.New(rand.NewPCG(1, 1))
	blocks := map[Ref][]byte{}
	block := func(r Ref) []byte { return unsafe.Slice((*byte)(a.At(r)), len(blocks[r])) }
	var order []Ref
	for i := range 30_000 {
		size := []int{20, 700, 5000}[random.IntN(3)]
		if i%10_000 == 0 {
			size = 3 << 20
		}
		r := a.Alloc(size)
		blocks[r], order = bytes.Repeat([]byte{byte(i), byte(i >> 8)}, size/2), append(order, r)
		copy(block(r), blocks[r])
	}
	kept := 0
	for _, r := range order {
		if random.IntN(10) == 0 {
			kept += len(blocks[r])
		} else {
			a.Free(r)
			delete(blocks, r)
		}
	}
	for a.Untidy() {
		a.Tidy(50, func(from, to Ref) {
			blocks[to] = blocks[from]
			delete(blocks, from)
		})
	}
	for r, want := range blocks {
		if !bytes.Equal(block(r), want) {
			t.Fatalf("block %x has changed", r)
		}
	}
	if a.Resident() > int64(kept)*5/4 {
		t.Errorf("%d bytes are resident for %d in use", a.Resident(), kept)
	}
}

func TestOnlyLastingWasteOfSmallBlocksIsTidied(t *testing.T) {
	const blocks, size = 200_000, 384
	var a Arena
	defer a.Close()
	moves := 0
	settle := func() {
		for a.Settle(); a.Untidy(); {
			a.Tidy(1000, func(_, _ Ref) { moves++ })
		}
	}
	refs := make([]Ref, blocks)
	for i := range refs {
		refs[i] = a.Alloc(size)
	}
	freeATenth := func() {
		for i := 0; i < blocks; i += 10 {
			a.Free(refs[i])
		}
	}
	for range 3 {
		freeATenth()
		settle()
		for i := 0; i < blocks; i += 10 {
			refs[i] = a.Alloc(size)
		}
	}
	if moves > 0 {
		t.Errorf("%d blocks moved, though every free slot was soon used again", moves)
	}
	freeATenth()
	for range 3 {
		settle()
	}
	if used := int64(blocks * 9 / 10 * size); a.Resident() > used+used/lastingWasteShare {
		t.Errorf("%d bytes are resident for %d in use", a.Resident(), used)
	}
}
