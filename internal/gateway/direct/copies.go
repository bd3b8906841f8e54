package direct

import (
	"hash/maphash"
	"sync"

	"example.com/keyspace.git/internal/gateway/store"
)

// entryBytes is what a map spends on an entry.
const entryBytes = 96

var seed = maphash.MakeSeed()

// copies remembers what the gateway last wrote to each key, which saves the next write a read. A copy may be stale, since the swap checks it.
type copies struct {
	generationBytes int
	parts           [64]generations
}

// generations hold some of the copies. When the young one is full, it takes the old one's place.
type generations struct {
	mu         sync.Mutex
	young, old map[string]store.Copy
	youngBytes int
}

func newCopies(mostBytes int64) *copies {
	c := new(copies)
	c.generationBytes = int(mostBytes) / len(c.parts) / 2
	return c
}

func (c *copies) part(key string) *generations {
	return &c.parts[maphash.String(seed, key)%uint64(len(c.parts))]
}

func sizeOf(key string, c store.Copy) int { return len(key) + cap(c.Value) + entryBytes }

// take returns a key's copy and forgets it, so that a write which fails or is forwarded leaves none behind.
func (c *copies) take(key string) (store.Copy, bool) {
	g := c.part(key)
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.remove(key)
}

func (c *copies) put(key string, written store.Copy) {
	g, size := c.part(key), sizeOf(key, written)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.remove(key); size > c.generationBytes {
		return
	}
	if g.young == nil || g.youngBytes+size > c.generationBytes {
		g.old, g.young, g.youngBytes = g.young, map[string]store.Copy{}, 0
	}
	g.young[key] = written
	g.youngBytes += size
}

func (g *generations) remove(key string) (found store.Copy, ok bool) {
	if found, ok = g.young[key]; ok {
		delete(g.young, key)
		g.youngBytes -= sizeOf(key, found)
	} else if found, ok = g.old[key]; ok {
		delete(g.old, key)
	}
	return found, ok
}
