package front

import (
	"sync/atomic"
	"time"
)

const (
	// usualInterval is how often a kubelet renews.
	usualInterval = 10 * time.Second
	// A renewal is expected from this part of an interval before it is due, since the last may have come late.
	earlyPart = 16
)

// A rhythm tells when a connection's next renewal is due.
//
// Nothing shows that a socket holds a renewal until it is read, and reading a flood can take more cores than there are. But a node
// renews at even intervals, so its socket is hurried from just before the next is due until that has come. See journal/gateway-rhythm.md.
type rhythm struct {
	last atomic.Int64 // in Unix nanoseconds
	next *time.Timer
}

// Renews says that a renewal has come. It may be called only from Take.
func (p *Peer) Renews(now time.Time) {
	r := &p.rhythm
	interval := min(now.Sub(time.Unix(0, r.last.Swap(now.UnixNano()))), usualInterval)
	p.socket.Hurry(false)
	if wait := interval - interval/earlyPart; r.next == nil {
		r.next = time.AfterFunc(wait, func() { p.socket.Hurry(true) })
	} else {
		r.next.Reset(wait)
	}
}

// renewing reports whether renewals still come on the connection.
func (p *Peer) renewing() bool {
	return time.Since(time.Unix(0, p.rhythm.last.Load())) < usualInterval*3/2
}
