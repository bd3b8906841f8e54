package h2

import (
	"context"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/gateway/awake"
)

// LooksInSilence is how often a Watchdog looks at its connection in the time for which a server may ignore a ping.
const LooksInSilence = 6

// A Watchdog ends a client's connection whose server has gone silent. It is safe for concurrent use.
type Watchdog struct {
	Stop        context.CancelFunc
	silentLooks atomic.Int32
}

// StartWatchdog calls ping after one whole look of silence, and hangUp if the given silence follows. Time in which this process is starved hardly counts.
func StartWatchdog(silence time.Duration, ping, hangUp func()) *Watchdog {
	ctx, stop := context.WithCancel(context.Background())
	w := &Watchdog{Stop: stop}
	var look func()
	look = func() {
		switch w.silentLooks.Add(1) {
		case 2:
			ping()
		case 2 + LooksInSilence:
			hangUp()
			return
		}
		awake.AfterFunc(ctx, silence/LooksInSilence, look)
	}
	awake.AfterFunc(ctx, silence/LooksInSilence, look)
	return w
}

// Heard says that the server has sent something.
func (w *Watchdog) Heard() { w.silentLooks.Store(0) }
