package arena

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (c *class) mappedBytes() uintptr {
	return uintptr((c.slotBytes + slabBytes - 1) / slabBytes * slabBytes)
}

func (a *Arena) mapSlab(c *class) *slab {
	// A huge page must be aligned: map one more than is needed, and trim both ends.
	size := c.mappedBytes()
	raw, err := unix.MmapPtr(-1, 0, nil, size+slabBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("arena: cannot map %d bytes: %v", size, err))
	}
	lead := -uintptr(raw) % slabBytes
	base := unsafe.Add(raw, lead)
	if lead > 0 {
		unmap(raw, lead)
	}
	unmap(unsafe.Add(base, size), slabBytes-lead)
	advisePageSize(unsafe.Slice((*byte)(base), size), c.slabs >= hugeAfterSlabs && c.slotBytes <= hugeSlotBytes)

	s := &slab{class: c, inUse: make([]uint64, (c.slabSlots+63)/64)}
	if n := len(a.spareIDs); n > 0 {
		s.id, a.spareIDs = a.spareIDs[n-1], a.spareIDs[:n-1]
	} else {
		s.id = uint32(max(len(a.slabs), 1))
		for len(a.slabs) <= int(s.id) {
			a.slabs, a.bases = append(a.slabs, nil), append(a.bases, nil)
		}
	}
	a.slabs[s.id], a.bases[s.id] = s, base
	c.slabs++
	return s
}

func (a *Arena) unmapSlab(s *slab) {
	c := s.class
	unmap(a.bases[s.id], c.mappedBytes())
	a.slabs[s.id], a.bases[s.id] = nil, nil
	a.spareIDs = append(a.spareIDs, s.id)
	a.resident -= int64(s.touched * c.slotBytes)
	c.touched -= s.touched
	c.slabs--
}

func unmap(p unsafe.Pointer, size uintptr) {
	if err := unix.MunmapPtr(p, size); err != nil {
		panic(fmt.Sprintf("arena: cannot unmap %d bytes: %v", size, err))
	}
}
