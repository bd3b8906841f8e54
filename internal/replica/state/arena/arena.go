// Package arena allocates memory that the garbage collector never sees.
//
// Blocks of one size class share slabs of 2 MiB. Free only
// marks a slot. Tidy moves the blocks out of a class's emptiest slab once the
// class has too many free slots, or has not needed them for long, and gives that slab back to the system.
//
// Blocks must not hold Go pointers. An Arena has no lock: At may run beside
// itself, and nothing else may run beside anything. Short-lived goroutines make
// new slabs resident before a large arena needs them.
package arena

import (
	"math/bits"
	"slices"
	"unsafe"

	"example.com/keyspace.git/internal/wire/warm"
)

const (
	slabBytes = 2 << 20 // one huge page

	// Slot sizes rise in steps of 16 bytes, and from 512 on in sixteenths of a
	// power of two, so that rounding wastes about 3%.
	stepBits = 4

	// A class is tidied while its free slots exceed both of these.
	tolerableWasteBytes = 128 << 10
	tolerableWasteShare = 8 // one part in this many of what is in use

	// A huge page is resident as a whole, so only a class that has filled some slabs
	// gets them, and only if its slots leave little of a slab over.
	hugeAfterSlabs = 2
	hugeSlotBytes  = 64 << 10
)

// A Ref names a block: its slab, counted from 1, and then 32 bits of offset.
// The zero Ref names none. The top bit is always clear.
type Ref uint64

type slab struct {
	class   *class
	space   *space // nil for a block so large that it has a mapping of its own
	id      uint32
	used    int      // slots
	touched int      // slots that were ever used; the pages of the others are not resident
	inUse   []uint64 // a bit for each slot
	search  int      // no word of inUse before this one has a free slot
}

type class struct {
	slotBytes, slabSlots int
	slabs                int
	used, touched        int     // sums over the slabs
	leastFree            int     // the fewest free slots since the last Settle
	unwanted             int     // free slots that Settle has given up on
	open                 []*slab // slabs with a free slot, except the one being emptied
	recycled             []Ref   // slots that are marked as used, and wait for the next Alloc
}

// An Arena is a set of blocks. The zero value is ready to use.
type Arena struct {
	bases    []unsafe.Pointer // by slab id; apart from slabs so that it stays in cache
	slabs    []*slab
	spareIDs []uint32
	classes  []*class // by classOf; nil until used
	resident int64

	plain, huge space

	reserve       chan unsafe.Pointer // slabs that are ready for use
	reserveWanted int
	reserveUsed   bool // since the last Settle
	ordered       int  // those in reserve, or being made ready

	emptying *slab
	wasteful []*class // classes that are past the tolerable waste
}

func classOf(size int) (index, slotBytes int) {
	shift := max(bits.Len(uint(size-1))-stepBits-1, stepBits)
	steps := (size-1)>>shift + 1
	return (shift-stepBits)<<stepBits + steps, steps << shift
}

// At returns the address of a block, which is good until the next Tidy.
func (a *Arena) At(r Ref) unsafe.Pointer { return unsafe.Add(a.bases[r>>32], uint32(r)) }

// Frozen returns an Arena that is good only for At, and only for the blocks that exist now.
// It may be used beside Alloc, until the next Tidy.
func (a *Arena) Frozen() Arena { return Arena{bases: a.bases} }

// Alloc returns a block of at least size bytes, aligned to 16, with any content.
// Like Go's own allocator, it panics if the system has no memory to give.
func (a *Arena) Alloc(size int) Ref {
	index, slotBytes := classOf(size)
	for len(a.classes) <= index {
		a.classes = append(a.classes, nil)
	}
	if a.classes[index] == nil {
		a.classes[index] = &class{slotBytes: slotBytes, slabSlots: max(slabBytes/slotBytes, 1)}
	}
	c := a.classes[index]
	if len(c.recycled) > 0 {
		return a.takeRecycled(c)
	}
	r := a.allocIn(c)
	if slotBytes <= mostRecycledBytes {
		warm.Memory(unsafe.Add(a.At(r), slotBytes), uintptr(slotBytes)) // which is likely to be next
	}
	c.leastFree = min(c.leastFree, c.touched-c.used)
	c.unwanted = min(c.unwanted, c.leastFree)
	return r
}

func (a *Arena) allocIn(c *class) Ref {
	if len(c.open) == 0 {
		c.open = append(c.open, a.mapSlab(c))
	}
	s := c.open[len(c.open)-1]
	for s.inUse[s.search] == ^uint64(0) {
		s.search++
	}
	bit := bits.TrailingZeros64(^s.inUse[s.search])
	s.inUse[s.search] |= 1 << bit
	slot := s.search*64 + bit
	if slot == s.touched {
		s.touched++
		c.touched++
		a.resident += int64(c.slotBytes)
	}
	c.used++
	if s.used++; s.used == c.slabSlots {
		c.open = c.open[:len(c.open)-1]
	}
	return s.ref(slot)
}

func (s *slab) ref(slot int) Ref { return Ref(s.id)<<32 | Ref(slot*s.class.slotBytes) }

// Free makes a block's slot available again.
func (a *Arena) Free(r Ref) {
	s := a.slabs[r>>32]
	c := s.class
	slot := int(uint32(r) / uint32(c.slotBytes))
	if s.inUse[slot/64]&(1<<(slot%64)) == 0 {
		panic("arena: block freed twice")
	}
	if s.used == c.slabSlots && s != a.emptying {
		c.open = append(c.open, s)
	}
	wasTidy := c.tidy()
	s.inUse[slot/64] &^= 1 << (slot % 64)
	s.search = min(s.search, slot/64)
	s.used--
	c.used--
	if wasTidy {
		a.noteWaste(c)
	}
}

func (a *Arena) noteWaste(c *class) {
	if !c.tidy() && !slices.Contains(a.wasteful, c) {
		a.wasteful = append(a.wasteful, c)
	}
}

func (c *class) tidy() bool {
	free := c.touched - c.used
	return free*c.slotBytes <= tolerableWasteBytes || free <= c.used/tolerableWasteShare && c.unwanted == 0
}

// Untidy reports whether Tidy has work to do.
func (a *Arena) Untidy() bool { return a.emptying != nil || len(a.wasteful) > 0 }

// Tidy does about budget microseconds of work toward giving memory back. It
// calls moved for each block that it has copied, while both copies are readable.
func (a *Arena) Tidy(budget int, moved func(from, to Ref)) {
	const unmapCost = 100
	a.freeRecycled()
	for budget > 0 && a.Untidy() {
		s := a.emptying
		switch {
		case s == nil:
			a.chooseSlabToEmpty()
		case s.used == 0:
			a.unmapSlab(s)
			a.emptying = nil
			budget -= unmapCost
		default:
			budget = a.evacuate(s, budget, moved)
		}
	}
}

func (a *Arena) chooseSlabToEmpty() {
	c := a.wasteful[0]
	if c.tidy() {
		a.wasteful = slices.Delete(a.wasteful, 0, 1)
		return
	}
	best := 0
	for i, s := range c.open {
		if b := c.open[best]; s.touched-s.used > b.touched-b.used {
			best = i
		}
	}
	a.emptying = c.open[best]
	regained := a.emptying.touched - a.emptying.used
	c.unwanted, c.leastFree = max(0, c.unwanted-regained), max(0, c.leastFree-regained)
	c.open = slices.Delete(c.open, best, best+1)
}

func (a *Arena) evacuate(s *slab, budget int, moved func(from, to Ref)) int {
	size := s.class.slotBytes
	for word := range s.inUse {
		for s.inUse[word] != 0 {
			if budget <= 0 {
				return 0
			}
			from, to := s.ref(word*64+bits.TrailingZeros64(s.inUse[word])), a.allocIn(s.class)
			copy(unsafe.Slice((*byte)(a.At(to)), size), unsafe.Slice((*byte)(a.At(from)), size))
			moved(from, to)
			a.Free(from)
			budget -= 1 + size>>12
		}
	}
	return budget
}

// Resident returns the bytes of all slots that have been used and not yet given back.
func (a *Arena) Resident() int64 { return a.resident + int64(a.ordered)*slabBytes }

// Close gives back all memory. Every Ref is void afterwards.
func (a *Arena) Close() {
	for _, s := range a.slabs {
		if s != nil {
			a.unmapSlab(s)
		}
	}
	a.plain.close()
	a.huge.close()
	*a = Arena{}
}
