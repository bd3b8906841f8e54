package archive

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// The bucket's client repeats a request that is refused or breaks, but only until its answer has begun, and it waits for a body for ever.

const (
	// mostStall ends a connection on which no byte passes.
	mostStall = 20 * time.Second
	// mostResumptions is how often in a row an answer may break off before it has brought anything.
	mostResumptions = 4
)

func impatientTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return impatientConn{conn}, nil
	}
	return transport, nil
}

type impatientConn struct{ net.Conn }

func (c impatientConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(mostStall)) // fails only if Read does
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(mostStall)) // also that of the Read which awaits the answer
	return c.Conn.Write(p)
}

// A download asks for the rest of a file whose answer breaks off.
type download struct {
	io.ReadCloser
	from         func(offset int64) (io.ReadCloser, error)
	offset, size int64
}

func (d *download) Read(p []byte) (int, error) {
	for resumed := 0; ; resumed++ {
		n, err := d.ReadCloser.Read(p)
		switch d.offset += int64(n); {
		case err == nil || errors.Is(err, io.EOF) && d.size < 0:
			return n, err
		case d.offset == d.size:
			return n, io.EOF
		case n > 0:
			return n, nil // the next read fails too
		case resumed == mostResumptions:
			return 0, err
		}
		rest, refusal := d.from(d.offset)
		if refusal != nil {
			return 0, errors.Join(err, refusal)
		}
		_ = d.Close()
		d.ReadCloser = rest
	}
}
