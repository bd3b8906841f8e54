package adminserver

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

// A caller whose machine has acknowledged nothing for so long has vanished.
const vanishedAfter = 15 * time.Second

var keepAlive = net.KeepAliveConfig{Enable: true, Idle: vanishedAfter - 10*time.Second, Interval: time.Second, Count: 10}

type connKey struct{}

func withConn(ctx context.Context, conn net.Conn) context.Context {
	if secured, ok := conn.(*tls.Conn); ok {
		conn = secured.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

// EndIfVanished is for an answer that trickles. The kernel sends no keep-alives while bytes are unacknowledged, and would repeat those for a quarter of an hour.
// It does not suit a large answer, since it would also end one whose reader pauses.
func EndIfVanished(r *http.Request) error {
	conn, ok := r.Context().Value(connKey{}).(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(limitRetransmission)
}
