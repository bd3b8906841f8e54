package arena

import (
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A space hands out the addresses of slabs, and keeps them once their memory has gone back.
//
// Mapping and unmapping wait for page faults under way, which can take milliseconds.
// A mapping for each slab would make faults take turns, and the arena's user wait for them.
type space struct {
	slabs int              // that are mapped
	spare []unsafe.Pointer // not resident
}

func (sp *space) take(huge bool) unsafe.Pointer {
	if len(sp.spare) == 0 {
		more := 1 + sp.slabs/4
		base := mapAligned(uintptr(more)*slabBytes, huge)
		for i := range more {
			sp.spare = append(sp.spare, unsafe.Add(base, i*slabBytes))
		}
		sp.slabs += more
	}
	last := len(sp.spare) - 1
	base := sp.spare[last]
	sp.spare = sp.spare[:last]
	return base
}

func (sp *space) release(base unsafe.Pointer) {
	if err := dropPages(slabMemory(base)); err != nil {
		panic(fmt.Sprintf("arena: cannot give memory back: %v", err))
	}
	sp.spare = append(sp.spare, base)
}

// close unmaps a space whose slabs have all been released.
func (sp *space) close() {
	for _, base := range sp.spare {
		unmap(base, slabBytes)
	}
}

func slabMemory(base unsafe.Pointer) []byte { return unsafe.Slice((*byte)(base), slabBytes) }

// mapAligned maps a huge page more than it needs, and trims both ends. It keeps
// the higher part, which touches the last mapping, so that the system counts them as one.
func mapAligned(size uintptr, huge bool) unsafe.Pointer {
	raw, err := unix.MmapPtr(-1, 0, nil, size+slabBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("arena: cannot map %d bytes: %v", size, err))
	}
	tail := uintptr(raw) % slabBytes
	base := unsafe.Add(raw, slabBytes-tail)
	unmap(raw, slabBytes-tail)
	if tail > 0 {
		unmap(unsafe.Add(base, size), tail)
	}
	advisePageSize(unsafe.Slice((*byte)(base), size), huge)
	return base
}

func unmap(p unsafe.Pointer, size uintptr) {
	if err := unix.MunmapPtr(p, size); err != nil {
		panic(fmt.Sprintf("arena: cannot unmap %d bytes: %v", size, err))
	}
}
