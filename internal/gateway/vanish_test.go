package gateway

import (
	"context"
	"errors"
	"net"
	"os"
	"regexp"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"k8s.io/client-go/rest"

	"example.com/keyspace.git/internal/testkit/knownbug"
)

// afterVanishing returns a way for client-go to renew, once its first connection has fallen silent. A new one would be served.
func afterVanishing(t *testing.T) (renew func(timeout time.Duration) error) {
	r := before(t, nil)
	var vanished sync.RWMutex
	var replaced atomic.Bool
	transport := must(rest.TransportFor(&rest.Config{
		BearerToken: "node", TLSClientConfig: rest.TLSClientConfig{CAFile: r.options.Files.ClientCA},
		Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			if err == nil && !replaced.Load() {
				conn = freezingConn{conn, &vanished}
			}
			return conn, err
		},
	}))
	renew = func(timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		defer cancel()
		response, err := transport.RoundTrip(r.node().request("PUT", leasePath, nil).WithContext(ctx))
		if err != nil {
			return err
		}
		return response.Body.Close()
	}
	eventually(t, "a renewal", func() bool { return renew(patience) == nil })
	replaced.Store(true)
	vanished.Lock()
	t.Cleanup(vanished.Unlock)
	return renew
}

func TestANodeLeavesAGatewayWhoseMachineHasVanished(t *testing.T) {
	t.Run("ByDefault", func(t *testing.T) {
		renew := afterVanishing(t)
		first, second := renew(time.Second), renew(time.Second)
		if first == nil || second != nil && !errors.Is(second, context.DeadlineExceeded) {
			t.Fatal(first, second)
		}
		knownbug.Shows(t, "a node stays on a dead connection", second)
	})
	t.Run("WithTheManualsVariables", func(t *testing.T) {
		settings := string(must(os.ReadFile("../../deploy/kubelet-gateway.conf")))
		for _, variable := range regexp.MustCompile(`(?m)^Environment=(\w+)=\d+$`).FindAllStringSubmatch(settings, -1) {
			t.Setenv(variable[1], "1")
		}
		renew := afterVanishing(t)
		eventually(t, "a renewal", func() bool { return renew(time.Second) == nil })
	})
}
