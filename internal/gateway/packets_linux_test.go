package gateway

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// countingNode also returns a function that counts the packets which its connection has received.
func (r *rig) countingNode() (node client, packets func() int64) {
	var conn atomic.Pointer[net.TCPConn]
	node = r.node()
	node.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		dialed, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			conn.Store(dialed.(*net.TCPConn))
		}
		return dialed, err
	}
	return node, func() (count int64) {
		_ = must(conn.Load().SyscallConn()).Control(func(file uintptr) {
			count = int64(must(unix.GetsockoptTCPInfo(int(file), unix.IPPROTO_TCP, unix.TCP_INFO)).Segs_in)
		})
		return count
	}
}

// A request comes as two packets, its head and its body. After a slow answer and a pause, Linux would acknowledge each.
func TestASlowRequestTakesOneAcknowledgement(t *testing.T) {
	t.Parallel()
	const nodes, requests = 10, 4
	r := before(t, func(http.ResponseWriter, *http.Request) { time.Sleep(60 * time.Millisecond) })
	var all sync.WaitGroup
	var received atomic.Int64
	for range nodes {
		all.Go(func() {
			node, packets := r.countingNode()
			node.call("PUT", leasePath, "a").want(t, 200)
			node.call("PUT", leasePath, "a").want(t, 200)
			before := packets()
			for range requests {
				time.Sleep(400 * time.Millisecond)
				node.call("PUT", leasePath, "a").want(t, 200)
			}
			received.Add(packets() - before)
		})
	}
	all.Wait()
	each := float64(received.Load()) / (nodes * requests)
	t.Logf("a request takes %.2f packets from the gateway", each)
	if each > 2.6 {
		t.Error("that is more than its answer and one acknowledgement")
	}
}
