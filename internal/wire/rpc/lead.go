package rpc

import (
	"math"
	"time"

	"golang.org/x/net/http2"

	"example.com/keyspace.git/internal/wire/netpace"
)

// A client that decodes more slowly than large replies come leaves megabytes in its own socket, and a small reply waits behind them.
// Neither TCP's window nor HTTP/2's shows that soon enough. But a ping is answered when it is read. So while a client
// has crowdedConnCalls open, pings follow its large replies, and these run only a little ahead of the last that was answered.
const (
	crowdedConnCalls = 16
	leastLeadBytes   = 1 << 20
	// While backlogReplies large ones wait, the client has asked for more than it can take, and is slow to read whatever it is sent.
	// The lead is then one part in backlogParts. See journal/small-reads-beside-wide-ones.md.
	backlogReplies, backlogParts = 8, 8
	// A distant client may be sent this many bytes a second, whatever its round trip.
	leadRate = 1 << 30
	// leadPing marks the payload of such a ping, whose other bits say how many bytes came before it.
	leadPing = 1 << 63
)

// A lead counts the bytes of large replies that a connection has sent while it was crowded.
type lead struct {
	sent, pinged, read uint64
	most               uint64 // 0 until it is first needed
	backlog            bool   // it changes only before turns are taken, so that a ping follows
}

func (l *lead) limit() uint64 {
	if l.backlog {
		return l.most / backlogParts
	}
	return l.most
}

func (t *transport) crowded() bool { return t.openCalls.Load() >= crowdedConnCalls }

func (l *lead) usedUp() bool { return l.most > 0 && l.sent-l.read >= l.limit() }

// pingLeadLocked follows each write's turns. It pings four times in each lead, so a lead that is used up always has one under way.
func (t *transport) pingLeadLocked() {
	l := &t.turns.lead
	if l.sent == l.pinged || l.sent-l.pinged < l.limit()/4 {
		return
	}
	l.pinged = l.sent
	payload := leadPing | l.sent
	t.wordsFrameLocked(http2.FramePing, 0, uint32(payload>>32), uint32(payload&math.MaxUint32))
}

func (t *transport) countLeadLocked(bytes int) {
	l := &t.turns.lead
	if l.most == 0 {
		var trip time.Duration
		if t.quick != nil && netpace.Remote(t.socket) {
			trip = t.quick.SteadyTrip()
		}
		l.most = max(leastLeadBytes, uint64(trip.Seconds()*leadRate))
	}
	l.sent += uint64(bytes)
}

// acknowledge reports whether a ping's answer is one that the lead was waiting for.
func (l *lead) acknowledge(payload uint64) bool {
	read := payload &^ leadPing
	if payload&leadPing == 0 || read <= l.read || read > l.pinged {
		return false
	}
	l.read = read
	return true
}
