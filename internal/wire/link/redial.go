package link

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"time"
)

const redialEvery = 50 * time.Millisecond

// A Target is a replica, which may move. Locate returns its address, and a
// context derived from ctx that ends when it moves or is released.
type Target interface {
	Locate(ctx context.Context) (address string, there context.Context, release func())
}

// Maintain keeps a connection to target until ctx ends. It calls use with each
// new connection, and closes that and dials again when use returns. It calls
// refused when a peer refuses us, once for each reason in a row.
func Maintain(ctx context.Context, target Target, config *tls.Config, hello func() Hello, refused func(error), use func(*Conn)) {
	lastRefusal := ""
	for failures := 0; ctx.Err() == nil; failures++ {
		address, there, release := target.Locate(ctx)
		conn, err := Dial(there, address, config, hello())
		var badCertificate *tls.CertificateVerificationError
		switch {
		case err == nil:
			hangUp := conn.CloseWith(there)
			use(conn)
			hangUp()
			failures, lastRefusal = 0, ""
		case (errors.Is(err, ErrRefused) || errors.As(err, &badCertificate)) && err.Error() != lastRefusal:
			lastRefusal = err.Error()
			refused(err)
		}
		release()
		select {
		case <-ctx.Done():
		case <-time.After(redialEvery * time.Duration(1+min(failures/100, 4))):
		}
	}
}

// Knock reports whether a new TCP connection to target opens. That takes one packet each way, and no work of the target's process.
func Knock(ctx context.Context, target Target) bool {
	address, there, release := target.Locate(ctx)
	defer release()
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(there, "tcp", address)
	if err == nil {
		_ = socket.Close() // nothing was written
	}
	return err == nil
}
