package hugeheap

import (
	"bytes"
	"runtime"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyWhatIsResidentMoves(t *testing.T) {
	if !allowed() {
		t.Skip("this machine has no huge pages")
	}
	const pages, sparse = mostPagesMoved + 4, 3
	memory, err := unix.Mmap(-1, 0, (pages+1)*hugeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(memory) }()
	skip := -uintptr(unsafe.Pointer(&memory[0])) % hugeBytes
	start, aligned := uintptr(unsafe.Pointer(&memory[skip])), memory[skip:][:pages*hugeBytes]
	for i := 0; i < len(aligned); i += smallBytes {
		aligned[i] = 1
	}
	if err := unix.Madvise(aligned[sparse*hugeBytes:][:hugeBytes/2], unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	var h heap
	for _, want := range []int{mostPagesMoved, pages - 1} {
		if h.look(start, pages*hugeBytes); len(h.tried) != want || h.tried[start+sparse*hugeBytes] {
			t.Errorf("after %d looks it has tried %d pages, not %d", h.looks, len(h.tried), want)
		}
	}
	if kept := bytes.Count(aligned, []byte{1}); kept != (len(aligned)-hugeBytes/2)/smallBytes {
		t.Errorf("%d pages have what was written", kept)
	}
}

func TestTheHeapIsWhereItIsLookedFor(t *testing.T) {
	large := make([]byte, 256<<20)
	middle, start := uintptr(unsafe.Pointer(&large[len(large)/2])), heapStart()
	if middle < start || middle > start+heapBytes() {
		t.Errorf("an object is at %#x, and the heap has %#x bytes from %#x", middle, heapBytes(), start)
	}
	runtime.KeepAlive(large)
}
