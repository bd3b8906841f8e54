// Package tlsio is TLS whose large reads and writes take few system calls. crypto/tls
// makes one for each record of 16 KiB, which costs more than the encryption.
package tlsio

import (
	"crypto/tls"
	"net"
	"sync"

	"example.com/keyspace.git/internal/wire/greeting"
)

const (
	recordBytes = 16 << 10
	// gatherBytes of records are written at once. With more, the peer would wait for the sender's cipher.
	gatherBytes = 128 << 10
	// The last tailBytes of a Write are not worth a system call and a wake-up of their own.
	tailBytes   = 48 << 10
	bufferBytes = gatherBytes + tailBytes + 2*recordBytes
)

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// A Conn is a tls.Conn on which only one goroutine at a time may call Write, and one Read.
type Conn struct {
	*tls.Conn
	socket gatherer
}

// Client is tls.Client.
func Client(socket net.Conn, config *tls.Config) *Conn {
	c := &Conn{socket: gatherer{scooper: scooper{Conn: socket}}}
	c.Conn = tls.Client(&c.socket, config)
	return c
}

// Server is tls.Server.
func Server(socket net.Conn, config *tls.Config) *Conn {
	c := &Conn{socket: gatherer{scooper: scooper{Conn: socket}}}
	c.Conn = tls.Server(&c.socket, config)
	return c
}

// Greet is Handshake, but computes only while g has a place.
func (c *Conn) Greet(g *greeting.Greeting) error {
	defer g.Leave()
	c.socket.greeting = g
	err := c.Handshake()
	c.socket.greeting = nil
	return err
}

// Write returns once all of p has gone to the socket. After an error, some of what it counts may not have.
func (c *Conn) Write(p []byte) (int, error) {
	if len(p) <= recordBytes {
		return c.Conn.Write(p)
	}
	if err := c.Handshake(); err != nil { // whose messages must not wait
		return 0, err
	}
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	_ = c.socket.gatherIn(buffer[:0], len(p)) // there is nothing to write yet
	n, err := c.Conn.Write(p)
	if last := c.socket.gatherIn(nil, 0); err == nil {
		err = last
	}
	return n, err
}

// A gatherer lies between TLS and the socket.
type gatherer struct {
	scooper
	greeting *greeting.Greeting // during Greet

	mu      sync.Mutex // since a Read may write too
	records []byte     // nil unless it is gathering
	left    int        // about how many bytes are still to come
}

// gatherIn writes what has gathered, and has further records go to buffer, or straight out if that is nil.
func (g *gatherer) gatherIn(buffer []byte, bytes int) (err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.records) > 0 {
		_, err = g.Conn.Write(g.records)
	}
	g.records, g.left = buffer, bytes
	return err
}

func (g *gatherer) Read(b []byte) (int, error) {
	if g.greeting != nil {
		return g.greeting.Read(&g.scooper, b)
	}
	return g.scooper.Read(b)
}

func (g *gatherer) Write(record []byte) (n int, err error) {
	if g.greeting != nil {
		g.greeting.Answered()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.records == nil {
		return g.Conn.Write(record)
	}
	if g.records, g.left = append(g.records, record...), g.left-len(record); len(g.records) >= gatherBytes && len(g.records)+g.left > gatherBytes+tailBytes {
		_, err = g.Conn.Write(g.records)
		g.records = g.records[:0]
	}
	return len(record), err
}
