package router

import (
	"cmp"
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// unsentBytes bounds what waits in a client's socket. The kernel would take megabytes
// of watch events for a slow link, and a reply could not pass them there.
const unsentBytes = 64 << 10

// listen opens a port for clients. Its connections inherit the bound.
func listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		closed := socket.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
		return cmp.Or(closed, err)
	}}
	config.SetMultipathTCP(false) // Go's default for listeners, on which older kernels refuse the option
	return config.Listen(ctx, "tcp", address)
}
