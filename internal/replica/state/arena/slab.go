package arena

import "unsafe"

// The first touch of a huge page takes 100 µs, or 7 ms in a virtual machine whose host has taken the memory
// back. So an arena keeps slabs ready: one for each time that it has had to wait for one, up to a limit.
const (
	maxReserve = 16
	// One that is giving slabs back keeps one ready for this many that it has.
	slabsPerReserve = 16
)

func (c *class) mappedBytes() uintptr {
	return uintptr((c.slotBytes + slabBytes - 1) / slabBytes * slabBytes)
}

func (a *Arena) mapSlab(c *class) *slab {
	s := &slab{class: c, inUse: make([]uint64, (c.slabSlots+63)/64)}
	if n := len(a.spareIDs); n > 0 {
		s.id, a.spareIDs = a.spareIDs[n-1], a.spareIDs[:n-1]
	} else {
		s.id = uint32(max(len(a.slabs), 1))
		for len(a.slabs) <= int(s.id) {
			a.slabs, a.bases = append(a.slabs, nil), append(a.bases, nil)
		}
	}
	a.slabs[s.id] = s
	var ready unsafe.Pointer
	if c.slabs >= hugeAfterSlabs && c.slotBytes <= hugeSlotBytes {
		ready = a.takeReserve()
	}
	switch {
	case ready != nil:
		s.space, a.bases[s.id] = &a.huge, ready
	case c.slotBytes <= slabBytes:
		s.space, a.bases[s.id] = &a.plain, a.plain.take(false)
	default:
		a.bases[s.id] = mapAligned(c.mappedBytes(), false)
	}
	c.slabs++
	return s
}

// takeReserve returns a slab that is resident, and orders its replacement. It returns nil if none
// had been ordered: an arena that grows so slowly does better with small faults than with one long wait.
func (a *Arena) takeReserve() (base unsafe.Pointer) {
	if a.reserve == nil {
		a.reserve = make(chan unsafe.Pointer, maxReserve)
	}
	if len(a.reserve) == 0 {
		a.reserveWanted = min(a.reserveWanted+1, maxReserve)
	}
	if a.reserveUsed = true; a.ordered > 0 {
		a.ordered, base = a.ordered-1, <-a.reserve
	}
	for ; a.ordered < a.reserveWanted; a.ordered++ {
		go func(base unsafe.Pointer, reserve chan<- unsafe.Pointer) {
			makeResident(slabMemory(base))
			reserve <- base
		}(a.huge.take(true), a.reserve)
	}
	return base
}

func (a *Arena) unmapSlab(s *slab) {
	c := s.class
	if s.space != nil {
		s.space.release(a.bases[s.id])
	} else {
		unmap(a.bases[s.id], c.mappedBytes())
	}
	a.slabs[s.id], a.bases[s.id] = nil, nil
	a.spareIDs = append(a.spareIDs, s.id)
	a.resident -= int64(s.touched * c.slotBytes)
	c.touched -= s.touched
	c.slabs--
	a.trimReserve((len(a.slabs) - len(a.spareIDs)) / slabsPerReserve)
}

func (a *Arena) trimReserve(keep int) {
	a.reserveWanted = min(a.reserveWanted, keep)
	for ; a.ordered > keep; a.ordered-- {
		a.huge.release(<-a.reserve)
	}
}
