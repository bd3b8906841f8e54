package arena

import "example.com/keyspace.git/internal/wire/warm"

// A busy owner frees a scattered block for each that it allocates. Marking a slot free and finding
// it again are each a wait for main memory, so Recycle hands it straight to the next Alloc.
const (
	mostRecycled      = 2048 // slots of one class
	mostRecycledBytes = 512  // of one slot; for larger ones, fetching costs more than it saves
	fetchSlotsAhead   = 2
)

// Recycle is Free for a block that was allocated with this size. But the slot
// may count as used until the next Tidy, and a second call may go unnoticed.
func (a *Arena) Recycle(r Ref, size int) {
	index, slotBytes := classOf(size)
	if c := a.classes[index]; len(c.recycled) < mostRecycled && slotBytes <= mostRecycledBytes && (a.emptying == nil || a.emptying.id != uint32(r>>32)) {
		c.recycled = append(c.recycled, r)
	} else {
		a.Free(r)
	}
}

func (a *Arena) takeRecycled(c *class) Ref {
	n := len(c.recycled)
	if n > fetchSlotsAhead {
		warm.Memory(a.At(c.recycled[n-1-fetchSlotsAhead]), uintptr(c.slotBytes))
	}
	r := c.recycled[n-1]
	c.recycled = c.recycled[:n-1]
	return r
}

func (a *Arena) freeRecycled() {
	for _, c := range a.classes {
		if c != nil {
			for _, r := range c.recycled {
				a.Free(r)
			}
			c.recycled = c.recycled[:0]
		}
	}
}
