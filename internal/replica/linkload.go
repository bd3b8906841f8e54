package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"example.com/keyspace.git/internal/replica/disk"
)

const linkLoadEvery = 150 * time.Millisecond

// criticalLeadLasts is far longer than an idle leader sleeps.
const criticalLeadLasts = 3 * time.Second

// A linkLoad measures how fast this machine sends, whichever process does. Routers choose by it where their feeds come from.
type linkLoad struct {
	shared *disk.Link

	mu         sync.Mutex
	measuredAt time.Duration
	sent       procfs.NetDev
	perSecond  int64

	passedOn atomic.Int64 // bytes that this replica has relayed or fed since the last measurement
	byOthers int64        // perSecond without those
}

// carriesCriticalLeader tells whether this replica leads a critical shard, and reports whether any on its machine does.
func (l *linkLoad) carriesCriticalLeader(own bool) bool {
	now := time.Now()
	if own {
		l.shared.CriticalLedAt.Store(now.UnixNano())
	}
	return now.Sub(time.Unix(0, l.shared.CriticalLedAt.Load())).Abs() < criticalLeadLasts
}

// sentPerSecond returns the recent rate of the busiest network device, in bytes, or 0 where there is no /proc.
// It does not wait for the kernel: a figure that is old is renewed for later callers.
func (l *linkLoad) sentPerSecond(now time.Duration) int64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if elapsed := now - l.measuredAt; elapsed >= linkLoadEvery {
		l.measuredAt = now
		go l.measure(elapsed)
	}
	return l.perSecond
}

// othersPerSecond is sentPerSecond without what this replica relays and feeds, which another could.
func (l *linkLoad) othersPerSecond(now time.Duration) int64 {
	l.sentPerSecond(now)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.byOthers
}

func (l *linkLoad) measure(elapsed time.Duration) {
	var sent procfs.NetDev
	if proc, err := procfs.NewDefaultFS(); err == nil {
		sent, _ = proc.NetDev() // none, and so no load, on an error
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	var most uint64
	for name, device := range sent {
		if before, known := l.sent[name]; known && name != "lo" && device.TxBytes > before.TxBytes {
			most = max(most, device.TxBytes-before.TxBytes)
		}
	}
	l.sent, l.perSecond = sent, int64(float64(most)/elapsed.Seconds())
	l.byOthers = (l.byOthers + max(0, l.perSecond-int64(float64(l.passedOn.Swap(0))/elapsed.Seconds()))) / 2
}
