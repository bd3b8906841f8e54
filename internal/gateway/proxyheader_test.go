package gateway

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strings"
	"testing"
)

// A prefixedConn sends a header before its first bytes. It leaves the last so many of the header to go in one write with those.
type prefixedConn struct {
	net.Conn
	header string
	joined int
}

func (c *prefixedConn) Write(p []byte) (int, error) {
	if c.header == "" {
		return c.Conn.Write(p)
	}
	header, apart := c.header, max(len(c.header)-c.joined, 0)
	c.header = ""
	_, err := c.Conn.Write([]byte(header[:apart]))
	if err == nil {
		_, err = c.Conn.Write(append([]byte(header[apart:]), p...))
	}
	return len(p), err
}

func TestALoadBalancersWordForTheCallerIsPassedOn(t *testing.T) {
	const signature, ports = "\r\n\r\n\x00\r\nQUIT\n", "\x80\x00\x19\x2b"
	const ipv4 = "\xc0\x00\x02\x07" + "\xc0\x00\x02\x01" + ports
	ipv6 := strings.Repeat("\x20\x01\x0d\xb8"+strings.Repeat("\x00", 11)+"\x07", 2) + ports
	inBothProtocols(t, func(t *testing.T, speaking func(client) client) {
		r := before(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header["X-Forwarded-For"]) })
		for header, want := range map[string]string{
			"":                                    "[127.0.0.1]",
			signature + "\x21\x11\x00\x0c" + ipv4: "[192.0.2.7, 127.0.0.1]",
			signature + "\x21\x11\x00\x10" + ipv4 + "\x04\x00\x01a": "[192.0.2.7, 127.0.0.1]",
			signature + "\x21\x21\x00\x24" + ipv6:                   "[2001:db8::7, 127.0.0.1]",
			signature + "\x20\x11\x00\x0c" + ipv4:                   "[127.0.0.1]", // the balancer's own call
			signature + "\x21\x00\x00\x00":                          "[127.0.0.1]",
			signature + "\x21\x21\x00\x0c" + ipv4:                   "",
			signature + "\x31\x11\x00\x0c" + ipv4:                   "",
			signature + "\x21\x11\xff\xff" + ipv4:                   "",
			"\r\nGET / HTTP/1.1\r\n":                                "",
		} {
			for _, joined := range []int{0, 5, len(header)} {
				node := speaking(r.node())
				node.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
					conn, err := new(net.Dialer).DialContext(ctx, network, address)
					return &prefixedConn{conn, header, joined}, err
				}
				if got := node.call("PUT", leasePath, "a"); want == "" && got.status != 0 || want != "" && got.body != want {
					t.Errorf("after %q the answer is %d %q, and not %q", header, got.status, got.body, want)
				}
			}
		}
	})
}
