// Package netpace keeps large transfers from building a queue in the network,
// where a critical shard's small messages would wait behind them.
//
// TCP sends until the slowest hop has a queue of several round trips. A Pacer
// watches a busy socket's round trip, which shows that queue wherever it is, and
// has the kernel hold the socket to a rate at which it stays short. What then
// waits in the sender holds back whoever makes it.
// Each socket decides alone, and those that share a hop converge on equal rates.
//
// A Pacer may be used from any goroutine. It has one of its own only while its
// socket is busy or held back. Outside Linux it does nothing.
package netpace

import (
	"cmp"
	"net"
	"sync/atomic"
	"syscall"
	"time"
)

// A Priority says when a socket gives way. It goes first by what the socket carries, and only then by whose that is.
type Priority uint8

// The priorities.
const (
	// Urgent traffic never gives way: a critical shard's, and writes on their way to a leader, which its credit bounds.
	Urgent Priority = iota
	// Steady traffic grows only with the writes that are stored, so nothing is gained by holding it up for long: logs and live feeds.
	Steady
	// Repair is the snapshot of any but a bulk shard. That is a failure nearer to an outage for as long as it takes, so it goes before lists and floods.
	Repair
	// FloodFeed is a bulk shard's feed. Holding it up only makes watchers late, so it gives way after the writes that it comes from.
	FloodFeed
	// Flood traffic is a bulk shard's log and gets. No link may be enough for it, and holding it up has routers refuse the excess.
	Flood
	// Spare traffic would take any room there is: a bulk shard's snapshots, lists, catching up, and all that clients can ask a router for.
	Spare
)

// wakeBytes of traffic start the watching.
const wakeBytes = 256 << 10

// burstTime is how long one write should take a slowed socket.
const burstTime = 8 * time.Millisecond

// A Pacer paces one socket. A nil Pacer leaves it alone.
type Pacer struct {
	socket   syscall.RawConn
	priority Priority
	need     *Need
	// unwatched counts bytes since the watching last ended. It goes on while they are wakeBytes or more.
	unwatched atomic.Int64
	modest    atomic.Int64 // bytes since the last step
	burst     atomic.Int64
	heldBack  atomic.Bool
}

// New returns a Pacer for what is sent on a socket, or nil if that is Urgent or stays on this machine. need may be nil.
func New(socket net.Conn, priority Priority, need *Need) *Pacer {
	tcp, ok := socket.(*net.TCPConn)
	if !ok || priority == Urgent || !Remote(socket) {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil // it is closed
	}
	return &Pacer{socket: raw, priority: priority, need: need}
}

// Remote reports whether a socket's two ends have different addresses, and so are taken to be on different machines.
func Remote(socket net.Conn) bool {
	here, _, _ := net.SplitHostPort(socket.LocalAddr().String())
	there, _, _ := net.SplitHostPort(socket.RemoteAddr().String())
	return here != there
}

// Count says that some bytes are about to be written.
func (p *Pacer) Count(bytes int) {
	if p == nil {
		return
	}
	if total := p.unwatched.Add(int64(bytes)); total >= wakeBytes && total-int64(bytes) < wakeBytes {
		go func() {
			// After an error the socket is closed or cannot be paced, and is never watched again.
			if p.watch() == nil {
				p.unwatched.Store(0)
			}
		}()
	}
}

// CountModest says that some of the bytes counted are for those who need little, such as a reply or a watcher that
// they bring up to date. Holding those up would gain nothing, so a socket keeps room for them, as if they were Steady.
func (p *Pacer) CountModest(bytes int) {
	if p != nil {
		p.modest.Add(int64(bytes))
	}
}

// Burst returns how much of some bytes to write at once, so that what comes next does not wait long for a slowed socket.
func (p *Pacer) Burst(bytes int) int {
	if p == nil {
		return bytes
	}
	return min(bytes, cmp.Or(int(p.burst.Load()), bytes))
}

// HeldBack reports whether the socket has been unable to keep up in the last second.
func (p *Pacer) HeldBack() bool { return p != nil && p.heldBack.Load() }

// watch returns once the socket is quiet and no longer held back.
func (p *Pacer) watch() error {
	ticker := time.NewTicker(stepEvery)
	defer ticker.Stop()
	g := newGovernor(p.priority)
	p.modest.Store(0)
	last, err := inspect(p.socket)
	for lastAt := time.Now(); err == nil && g.busy(); {
		<-ticker.C
		var s sample
		if s, err = inspect(p.socket); err != nil {
			break
		}
		now := time.Now()
		elapsed, sent := now.Sub(lastAt).Seconds(), float64(s.acknowledged-last.acknowledged)
		s.stale, g.pressed = sent == 0, p.need.exchange(sent > 0 && g.inNeed(s), now)
		if g.step(s, sent/elapsed, float64(p.modest.Swap(0))/elapsed) {
			p.burst.Store(int64(g.limit * burstTime.Seconds()))
			err = limitRate(p.socket, g.limit)
		}
		p.heldBack.Store(g.heldBack())
		last, lastAt = s, now
	}
	return err
}
