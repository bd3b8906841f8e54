package session

import (
	"time"

	"example.com/keyspace.git/internal/wire/link"
)

// A Conn leads to a replica. *link.Conn is one.
type Conn interface {
	Queue(link.Kind, func([]byte) []byte)
	Flush()
}

// A Leader is where writes go. The zero Leader says that there is none.
type Leader struct {
	Conn      Conn
	Term      uint64
	Clock     *PeerClock
	Stalled   bool // shardapi.Beacon.Stalled
	MarksKeys bool // its connection speaks version.KeyReads
}

const (
	// maxDrift is one part in how many that two clocks' rates are taken to differ by.
	maxDrift = 1000
	// A bound is kept for this long only, since a suspended machine's clock stands still.
	boundLife = time.Second
)

// A PeerClock is a lower bound on the clock of the process at the far end of one connection.
type PeerClock struct {
	heard          bool
	ahead, aheadAt time.Duration // its clock less ours, and as of when
}

// Hear takes a reading that has just arrived. One that was slow on its way gives a looser bound than the one we have.
func (c *PeerClock) Hear(reading, now time.Duration) {
	if !c.heard || reading > c.at(now) || now-c.aheadAt > boundLife {
		*c = PeerClock{heard: true, ahead: reading - now, aheadAt: now}
	}
}

// at returns a reading that the peer's clock has reached when ours shows t.
func (c *PeerClock) at(t time.Duration) time.Duration { return t + c.ahead - (t-c.aheadAt)/maxDrift }
