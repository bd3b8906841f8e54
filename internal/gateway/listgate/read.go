package listgate

import (
	"bytes"
	"net/http"
	"sync"
	"time"
)

const (
	// gzipRatio is about how much smaller gzip makes a list of objects.
	gzipRatio = 10
	// An answer that brings less than leastBytes in a period is no longer followed, and nor is any after longestAnswer. Its caller is slow
	// or has vanished, and must not keep its units. For a watch whose end of objects cannot be seen, the period is short, and that is its end.
	leastBytes                 = 256 << 10
	slowPeriod, unmarkedPeriod = 5 * time.Second, 500 * time.Millisecond
	longestAnswer              = time.Minute
)

// A bookmark with this annotation follows a watch's first objects.
var bookmark, endOfInitialEvents = []byte("BOOKMARK"), []byte("k8s.io/initial-events-end")

// A Read is one that has passed the gate. It must be ended. It is safe for concurrent use, and the methods of a nil one do nothing.
type Read struct {
	Request
	gate  *Gate
	pool  poolName
	sent  time.Time
	units int
	lane  int

	mu           sync.Mutex
	took         cost
	bytesPerByte int64 // or 0, until a success has begun
	bytesBefore  int64 // this period
	period       time.Duration
	timer        *time.Timer // of the period
	ended        bool
}

// Lane returns the place, in an order that all gateways share, of the apiserver that should get a wide read. Any may get another read.
func (r *Read) Lane() (place int, wide bool) {
	if r == nil {
		return 0, false
	}
	return r.lane, !r.pool.narrow
}

// Began takes the head of the answer.
func (r *Read) Began(status int, contentEncoding string) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended || status != http.StatusOK {
		r.endLocked(false)
		return
	}
	r.took.wait, r.bytesPerByte, r.period = time.Since(r.sent), 1, slowPeriod
	if contentEncoding != "" {
		r.bytesPerByte = gzipRatio
	}
	if r.Form == PlainWatch || r.Form == MarkedWatch && contentEncoding != "" {
		r.period = unmarkedPeriod
	}
	r.timer = time.AfterFunc(r.period, r.periodEnded)
}

func (r *Read) periodEnded() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ended || r.took.bytes-r.bytesBefore < leastBytes || time.Since(r.sent) > longestAnswer {
		r.endLocked(r.period == unmarkedPeriod)
		return
	}
	r.bytesBefore = r.took.bytes
	r.timer.Reset(r.period)
}

// Received takes a part of the answer's body.
func (r *Read) Received(data []byte) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.took.bytes += int64(len(data)) * r.bytesPerByte
	if r.Form == MarkedWatch && !r.ended && bytes.Contains(data, endOfInitialEvents) && bytes.Contains(data, bookmark) {
		r.endLocked(true)
	}
}

// End gives up the read's units. whole says that all of the answer has come. Later calls do nothing.
func (r *Read) End(whole bool) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.endLocked(whole)
}

func (r *Read) endLocked(whole bool) {
	if r.ended {
		return
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	r.ended, r.took.at = true, time.Now()
	r.gate.end(r, r.took, r.bytesPerByte > 0, whole)
}
