package gateway

import (
	"context"
	"net"
	"net/http"
	"testing"
	"time"
)

func TestAGatewayThatCannotRenewSendsItsNodesAway(t *testing.T) {
	t.Parallel()
	first := newRig(t)
	second, lost := *first, first.apiserver(nil)
	first.start(lost)
	second.start(second.apiserver(nil))
	node := first.node()
	node.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) { // as a load balancer would
		if !first.apiservers.Ready() {
			address = second.address
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	node.call("PUT", leasePath, "a").want(t, 200)
	lost.kill()
	soon(t, "the node to renew at the other gateway", func() bool { return node.call("PUT", leasePath, "a").status == http.StatusOK })
}

func TestNodesStayWhileAnAPIServerThatIsNotReadyRenewsTheirLeases(t *testing.T) {
	t.Parallel()
	var logged lockedLog
	r := newRig(t)
	r.options.Log = logged.logger()
	busy := r.apiserver(nil)
	node := r.start(busy).node()
	busy.unready.Store(true)
	r.await(busy, false)
	const pastSendingAway = 15 * time.Second
	for began := time.Now(); time.Since(began) < pastSendingAway; time.Sleep(50 * time.Millisecond) {
		node.call("PUT", leasePath, "a").want(t, 200)
	}
	if logged.has("connect again") {
		t.Error("they were sent away")
	}
}
