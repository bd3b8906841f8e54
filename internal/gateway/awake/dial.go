package awake

import (
	"context"
	"errors"
	"net"
	"os"
)

// Dial connects by TCP until ctx ends, which should be of WithTimeout. Such a context has no deadline, so it is the dialer's
// Timeout that a name's addresses share. That goes by the wall clock, and an attempt that it ends is made again.
func Dial(ctx context.Context, dialer net.Dialer, address string) (net.Conn, error) {
	for {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if ctx.Err() != nil || !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, os.ErrDeadlineExceeded) {
			return conn, err
		}
	}
}
