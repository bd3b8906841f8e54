package link

import (
	"math/bits"
	"sync"
)

// A frame of largeFrameBytes or more is read straight into a Buffer of its own, if there is one of its size.
const (
	largeFrameBytes = 64 << 10
	maxBufferBytes  = 128 << 20
)

// A Buffer holds one large frame. Recycling it is optional, and spares the collector when lists move gigabytes.
type Buffer struct {
	b    []byte
	pool *sync.Pool
}

// buffers has eight sizes to each doubling.
var buffers [32][9]sync.Pool

func newBuffer(size int) *Buffer {
	shift := bits.Len(uint(size)) - 4
	steps := (size-1)>>shift + 1 // 8 to 16
	pool := &buffers[shift][steps-8]
	if b, ok := pool.Get().(*Buffer); ok {
		return b
	}
	return &Buffer{make([]byte, steps<<shift), pool}
}

// minRoomBytes takes in the pages of a moderate feed, whose garbage would otherwise set the pace of a router's collections.
const minRoomBytes = 2 << 10

// Room returns an empty slice with room for so many bytes, and the Buffer that it is in or nil.
func Room(size int) ([]byte, *Buffer) {
	if size < minRoomBytes || size > maxBufferBytes {
		return make([]byte, 0, size), nil
	}
	b := newBuffer(size)
	return b.b[:0], b
}

// Recycle takes back a Buffer, which may be nil. No part of its frame may be used again.
func (b *Buffer) Recycle() {
	if b != nil {
		b.pool.Put(b)
	}
}

// Keep makes part of the last payload received the caller's own. The Buffer that holds it may be nil.
func (c *Conn) Keep(part []byte) ([]byte, *Buffer) {
	f := &c.frames
	switch b := f.large; {
	case b != nil && len(part) > 0 && &part[:cap(part)][cap(part)-1] == &b.b[len(b.b)-1]:
		f.large = nil
		return part, b
	default:
		room, b := Room(len(part))
		return append(room, part...), b
	}
}
