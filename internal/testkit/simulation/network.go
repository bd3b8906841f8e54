package simulation

import "time"

// clientSide is the address of every client. Replicas' addresses are their IDs.
const clientSide = 0

// A network carries messages with any delay, and so in any order. It is worse
// than TCP: a message can arrive twice, and at a later process than it was sent to.
type network struct {
	*world
	latency time.Duration
	// tied says that routers write for callers who may cancel. Otherwise they write as the store does
	// for itself, so no leader recalls them, and more reads are vouched for.
	tied bool

	// The chance for each message.
	loss, duplication, straying float64

	cuts map[route]*cut

	// ordersInCalm has each route keep its messages' order once the faults have ended, as TCP does.
	ordersInCalm bool
	lastArrival  map[route]time.Duration
}

type route struct{ from, to uint64 }

// A cut loses what is sent on a route, or holds it until the cut ends.
type cut struct {
	holds bool
	held  []func()
}

func newNetwork(w *world) network {
	return network{world: w, latency: pick(w, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond), tied: w.chance(0.5), cuts: map[route]*cut{}, lastArrival: map[route]time.Duration{}}
}

func (n *network) send(from, to uint64, deliver func()) {
	if c := n.cuts[route{from, to}]; c != nil {
		if c.holds {
			c.held = append(c.held, deliver)
		}
		return
	}
	if n.chance(n.loss) {
		return
	}
	if n.chance(n.duplication) {
		n.after(n.upTo(time.Second), deliver)
	}
	delay := n.delay()
	if r := (route{from, to}); n.ordersInCalm && n.calm {
		delay = max(delay, n.lastArrival[r]+1-n.now)
		n.lastArrival[r] = n.now + delay
	}
	n.after(delay, deliver)
}

func (n *network) delay() time.Duration {
	delay := n.between(n.latency/2, n.latency)
	if n.chance(n.straying) {
		delay += n.upTo(4 * time.Second)
	}
	return delay
}

// sever cuts a route, and returns the function that mends it.
func (n *network) sever(r route, holds bool) (mend func()) {
	if n.cuts[r] != nil {
		return func() {}
	}
	c := &cut{holds: holds}
	n.cuts[r] = c
	return func() {
		delete(n.cuts, r)
		for _, deliver := range c.held {
			n.send(r.from, r.to, deliver)
		}
	}
}
