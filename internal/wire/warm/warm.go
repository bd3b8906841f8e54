// Package warm brings memory into the processor's cache before it is needed.
//
// A miss that the next instruction waits for takes some 250 ns, and one that overlaps with others about 10.
// Nothing here changes what a program does.
package warm

import (
	"sync"
	"unsafe"
)

// mostRoomBytes is where the processor has noticed a run of writes, and goes on by itself.
const mostRoomBytes = 1 << 10

// Object warms a value.
func Object[T any](p *T) { Memory(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Room warms the memory to which so many bytes would be appended.
func Room(b []byte, bytes int) {
	if bytes = min(bytes, cap(b)-len(b), mostRoomBytes); bytes > 0 {
		Memory(unsafe.Pointer(unsafe.SliceData(b[len(b):cap(b)])), uintptr(bytes))
	}
}

// A Warmer knows what memory it is about to need.
type Warmer interface{ Warm() }

// Any warms a value if it is a Warmer.
func Any(value any) {
	if w, ok := value.(Warmer); ok {
		w.Warm()
	}
}

// A Pool is a sync.Pool for objects that are taken in runs, long after they were put back or on another core. The zero Pool is ready.
type Pool[T any] struct{ pool sync.Pool }

// Get returns an object as it was put back, or a new one, and warms the next.
func (p *Pool[T]) Get() *T {
	object, ok := p.pool.Get().(*T)
	if !ok {
		return new(T)
	}
	if next, ok := p.pool.Get().(*T); ok {
		Object(next)
		p.pool.Put(next)
	}
	return object
}

// Put takes an object back.
func (p *Pool[T]) Put(object *T) { p.pool.Put(object) }

// Stack gives a new goroutine the stack that a write under TLS needs. It would else be copied several times, ever deeper in calls.
//
//go:noinline
func Stack() {
	var room [6 << 10]byte
	Memory(unsafe.Pointer(&room), 0)
}
