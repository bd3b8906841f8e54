package fleet

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
)

// A Front is a server that nodes may connect to, as it was last seen.
type Front struct {
	Address     string
	Unready     bool
	Connections int64
}

// A balancer stands for the load balancer of deploy/haproxy.cfg, in one of several processes. It prefers the fronts that are ready,
// and among those the one with the fewest connections. It is safe for concurrent use.
type balancer struct {
	mu     sync.Mutex
	fronts []Front
	// processes is how many balancers share the fronts. Until the next update, each supposes that the others do as it does.
	processes int64
	open      openConns
}

func (b *balancer) update(fronts []Front, processes int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.fronts, b.processes = slices.Clone(fronts), int64(processes)
}

// choose returns the fronts in the order in which to try them.
func (b *balancer) choose() []Front {
	b.mu.Lock()
	defer b.mu.Unlock()
	rand.Shuffle(len(b.fronts), func(i, j int) { b.fronts[i], b.fronts[j] = b.fronts[j], b.fronts[i] })
	slices.SortStableFunc(b.fronts, func(x, y Front) int {
		switch {
		case x.Unready == y.Unready:
			return cmp.Compare(x.Connections, y.Connections)
		case x.Unready:
			return 1
		default:
			return -1
		}
	})
	b.fronts[0].Connections += b.processes
	return slices.Clone(b.fronts)
}

func (b *balancer) dial(ctx context.Context, network, _ string) (conn net.Conn, err error) {
	for _, front := range b.choose() {
		if conn, err = new(net.Dialer).DialContext(ctx, network, front.Address); err == nil {
			return b.open.add(conn), nil
		}
	}
	return nil, err
}

// Balance tells the nodes' load balancer what has been seen of the fronts. The crews hear of it at the next Take.
func (f *Fleet) Balance(fronts []Front) {
	f.balancer.update(fronts, 1)
	for _, c := range f.crews {
		c.mu.Lock()
		c.news.Fronts = fronts
		c.mu.Unlock()
	}
}

// Dial connects as a node would.
func (f *Fleet) Dial(ctx context.Context, network, address string) (net.Conn, error) {
	return f.balancer.dial(ctx, network, address)
}
