package link

import (
	"sync/atomic"
	"time"
)

// TCP sends a lost packet again within a round trip or two if a later one arrives, and otherwise only after 200 ms.
// So while this process is losing packets, a write that no other is likely to follow is followed by a ping in a packet
// of its own. A sound network never pays for that. See journal/the-last-packet-of-a-call.md.
const (
	// The whole process remembers a loss, since each of many quiet connections would learn of it only by such a wait.
	lossyFor = 30 * time.Second
	// A connection that has been written three times within this time will probably be written again soon.
	sparseAfter = 10 * time.Millisecond
)

var (
	lossyUntil atomic.Int64 // counted from epoch
	pingFrame  = appendFrame(nil, 0, func(b []byte) []byte { return b })
)

// noteLossesLocked looks whether the connection has lost a packet since the last call.
func (c *Conn) noteLossesLocked() {
	resent := c.Resent()
	if resent > c.resent {
		now := time.Since(epoch)
		c.resent = resent
		c.lostAt.Store(int64(now))
		lossyUntil.Store(int64(now + lossyFor))
	}
}

// LostWithin reports whether a packet to another machine has been lost in so long a time. It learns of that within a second.
func (c *Conn) LostWithin(d time.Duration) bool {
	at := time.Duration(c.lostAt.Load())
	return at != 0 && time.Since(epoch)-at < d
}

// needsTrailingPingLocked reports whether the write that has just been made does.
func (c *Conn) needsTrailingPingLocked(now time.Time) bool {
	return c.remote && now.Sub(epoch) < time.Duration(lossyUntil.Load()) && now.Sub(c.wroteBefore) >= sparseAfter && c.open.Load()
}
