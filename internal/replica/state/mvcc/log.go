package mvcc

import (
	"unsafe"

	"example.com/keyspace.git/internal/replica/state/arena"
)

type logChunk [2048]arena.Ref

const chunkLen = int64(len(logChunk{}))

// A changeLog lists versions in the order of writing. A position keeps its
// meaning while the front is dropped, but differs between replicas.
type changeLog struct {
	memory     arena.Arena
	chunks     []arena.Ref // chunks[0] holds position first
	first, end int64       // end is exclusive
}

func (l *changeLog) slot(position int64) *arena.Ref {
	chunk := (*logChunk)(l.memory.At(l.chunks[position/chunkLen-l.first/chunkLen]))
	return &chunk[position%chunkLen]
}

// widen returns the position in the log that has these low bits.
func (l *changeLog) widen(low uint32) int64 { return l.first + int64(low-uint32(l.first)) }

// grow adds an empty slot.
func (l *changeLog) grow() {
	if l.end%chunkLen == 0 {
		l.chunks = append(l.chunks, l.memory.Alloc(int(unsafe.Sizeof(logChunk{}))))
	}
	*l.slot(l.end) = 0
	l.end++
}

func (l *changeLog) push(ref arena.Ref, v *Version) {
	l.grow()
	*l.slot(l.end - 1), v.position = ref, uint32(l.end-1)
	v.mark(logged)
}

func (l *changeLog) dropFirst(v *Version) {
	v.unmark(logged)
	if l.first++; l.first%chunkLen == 0 {
		l.memory.Free(l.chunks[0])
		l.chunks = l.chunks[1:]
	}
}

func (l *changeLog) chunkMoved(from, to arena.Ref) {
	for i, chunk := range l.chunks {
		if chunk == from {
			l.chunks[i] = to
			return
		}
	}
}
