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

func (l *changeLog) newChunk() arena.Ref { return l.memory.Alloc(int(unsafe.Sizeof(logChunk{}))) }

func (l *changeLog) push(ref arena.Ref, v *Version) {
	if l.end%chunkLen == 0 {
		l.chunks = append(l.chunks, l.newChunk())
	}
	*l.slot(l.end), v.position = ref, uint32(l.end)
	l.end++
	v.mark(logged)
}

// reach extends a log that begins at 0 to hold a position, and returns its slot, which is 0 until it is set.
// It makes no chunk but that one, so a damaged position costs little memory.
func (l *changeLog) reach(position int64) *arena.Ref {
	i := int(position / chunkLen)
	l.chunks = append(l.chunks, make([]arena.Ref, max(0, i+1-len(l.chunks)))...)
	if l.chunks[i] == 0 {
		l.chunks[i] = l.newChunk()
		*(*logChunk)(l.memory.At(l.chunks[i])) = logChunk{}
	}
	l.end = max(l.end, position+1)
	return l.slot(position)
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
