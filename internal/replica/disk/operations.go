package disk

import (
	"sync/atomic"
	"time"
)

const (
	// Cloud disks count a larger write as several operations.
	operationBytes = 256 << 10
	// Beside its data, a sync may write the file system's journal, and flushes the device.
	syncOperations = 2
)

func operationsOf(bytes int) int { return (bytes + operationBytes - 1) / operationBytes }

// operations are a bucket's second kind of token, for a disk whose limit on them the operator has declared.
// That limit is not estimated, since a critical process that did not run looks the same: see journal/bugs/operations-are-not-paced.md.
type operations struct {
	provisioned atomic.Int64 // a second, or 0
	paidAt      atomic.Int64
}

func (o *operations) take(now time.Time, count int) time.Duration {
	return grant(&o.paidAt, now, count, scale(o.provisioned.Load(), backOff))
}

// report counts a critical log's operations, which never wait. As with its bytes, they cannot stop the other writers altogether.
func (o *operations) report(now time.Time, count int) {
	if o.paidAt.Load()-now.UnixNano() < int64(4*bucketDepth) {
		o.take(now, count)
	}
}
