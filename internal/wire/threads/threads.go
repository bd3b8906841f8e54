// Package threads runs a process's goroutines on as few threads as its load needs.
//
// While a thread is spare, Go wakes it for each goroutine that becomes ready. On a virtual machine that
// costs more than most of our goroutines then do, so a light load takes a quarter less CPU on one thread than on four.
// See journal/threads-that-follow-the-load.md.
package threads

import (
	"context"
	"os"
	"runtime"
	"sync"

	"example.com/keyspace.git/internal/wire/pause"
)

// process has a governor while Govern runs.
var process struct {
	sync.Mutex
	*governor
}

// Govern limits the process to so many threads, and until ctx ends has it use fewer while that is enough.
// A GOMAXPROCS in the environment wins.
func Govern(ctx context.Context, most int) {
	if os.Getenv("GOMAXPROCS") != "" {
		return
	}
	process.Lock()
	process.governor = newGovernor(most)
	process.Unlock()
	Widen()
	go func() {
		defer Widen()
		for m, window := newMeter(), leastCalm; pause.For(ctx, window); {
			load := m.read()
			if adjust(func(g *governor) { window = g.observe(load) }); load.cores < dozingCores {
				window = max(window, pause.ToBeat(2*leastCalm))
			}
		}
	}()
}

// Widen gives the process all its threads for a while. Call it before work that would hold an only thread for milliseconds.
// It may wait for a garbage collection to end.
func Widen() { adjust((*governor).widen) }

// WidenFor is Widen if so many bytes, about to be sent to a client, are likely to be the first of many.
func WidenFor(bytes int) {
	const manyBytes = 256 << 10
	if bytes >= manyBytes {
		Widen()
	}
}

// Most returns how many threads the process has at its widest.
func Most() int {
	process.Lock()
	defer process.Unlock()
	if process.governor == nil {
		return runtime.GOMAXPROCS(0)
	}
	return process.most
}

func adjust(step func(*governor)) {
	process.Lock()
	defer process.Unlock()
	if process.governor != nil {
		step(process.governor)
		runtime.GOMAXPROCS(process.threads) // which stops the world only for a change
	}
}
