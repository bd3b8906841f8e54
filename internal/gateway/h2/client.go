package h2

import (
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"

	"example.com/keyspace.git/internal/gateway/poll"
)

const mostAnswerHeaderBytes = 10 << 20 // as in net/http

// ErrUnbegun is the failure of a call that the server has said it did not begin.
var ErrUnbegun = errors.New("the server did not begin the request")

// A Client is the client's end of one connection. It never sends a request twice, and none of its methods waits.
type Client struct {
	transport
	// Greeted is closed once the server has said how many calls it takes, or the connection has ended.
	Greeted chan struct{}
	greet   func()
	window  int
	silence time.Duration

	calls     map[uint32]*Call
	mostCalls int
	nextID    uint32
	leaving   bool // it takes no more calls, and ends after the last
	leftOutOf Pool // while it has no room, or nil
	due       []delivery
	delivered []delivery // an empty list, which only turns use

	earlyResets    int    // calls that were reset before their answers began, and may be in the server's queue
	lastEarlyReset uint32 // the highest of their IDs

	watchdog *Watchdog // which the first turn starts
}

// NewClient returns the owner for a socket that has yet to be adopted. conn is that socket, or TLS upon it.
// The server may send window bytes of each answer ahead of Widen. If it ignores a ping for as long as silence, the connection ends.
func NewClient(conn net.Conn, socket *poll.Socket, window int, silence time.Duration) *Client {
	c := &Client{Greeted: make(chan struct{}), window: window, silence: silence, calls: map[uint32]*Call{}, mostCalls: mostStreams, nextID: 1}
	c.greet = sync.OnceFunc(func() { close(c.Greeted) })
	c.out.add([]byte(http2.ClientPreface)...)
	c.init(conn, socket, mostAnswerHeaderBytes, http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(window)})
	return c
}

// Turn is poll.Owner's.
func (c *Client) Turn(buffer []byte) (open bool) {
	if c.watchdog == nil {
		c.watchdog = StartWatchdog(c.silence, c.ping, c.hangUp)
	}
	err := c.read(buffer, c.handle)
	c.mu.Lock()
	defer c.deliverAndUnlock()
	if c.stalled {
		c.stalled = false
		for _, call := range c.calls {
			call.sendLocked()
		}
	}
	c.out.flush()
	return err == nil && (!c.leaving || len(c.calls) > 0)
}

// Closed is poll.Owner's.
func (c *Client) Closed() {
	defer c.greet()
	c.mu.Lock()
	defer c.deliverAndUnlock()
	for _, call := range c.calls {
		call.failLocked(io.ErrUnexpectedEOF)
	}
	if c.leaving = true; c.watchdog != nil {
		c.watchdog.Stop()
	}
}

// Leave ends the connection once its calls have.
func (c *Client) Leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leaving = true
	c.socket.Wake()
}

// A Pool lists the connections that have room for a call.
type Pool interface{ Add(*Client) }

// HasRoom reports whether the connection would take a call. If not, it adds itself to the pool if it ever would again.
func (c *Client) HasRoom(pool Pool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.hasRoomLocked() {
		c.leftOutOf = pool
	}
	return c.hasRoomLocked()
}

func (c *Client) hasRoomLocked() bool { return !c.leaving && len(c.calls) < c.mostCalls }

func (c *Client) ping() {
	c.mu.Lock()
	defer c.mu.Unlock()
	queued(c.framer.WritePing(false, [8]byte{}))
	c.out.flush()
}

// handle ends the connection for any fault of the server's.
func (c *Client) handle(frame http2.Frame, err error) error {
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.deliverAndUnlock()
	c.watchdog.Heard()
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		if most, ok := f.Value(http2.SettingMaxConcurrentStreams); ok {
			c.mostCalls = int(min(most, mostStreams))
		}
		c.greet()
	case *http2.RSTStreamFrame:
		if call := c.calls[f.StreamID]; call != nil && f.ErrCode == http2.ErrCodeRefusedStream && !call.begun {
			call.failLocked(ErrUnbegun)
		} else if call != nil {
			call.failLocked(http2.StreamError{StreamID: f.StreamID, Code: f.ErrCode})
		}
	case *http2.GoAwayFrame:
		c.leaving = true
		for id, call := range c.calls {
			if id > f.LastStreamID && !call.begun {
				call.failLocked(ErrUnbegun)
			}
		}
	}
	return c.frameLocked(c, frame)
}

// headersLocked drops interim answers, and the fields of trailers.
func (c *Client) headersLocked(b *headerBlock) error {
	if c.headers.lost {
		return http2.ConnectionError(http2.ErrCodeCompression)
	}
	call := c.calls[b.id]
	if call == nil || call.begun {
		return c.dataLocked(b.id, nil, 0, b.last)
	}
	status, err := strconv.Atoi(Value(b.fields, ":status"))
	if err != nil || b.malformed || status < http.StatusOK && b.last {
		return errProtocol
	}
	if call.begun = status >= http.StatusOK; call.begun {
		call.deliverLocked(delivery{status: status, head: b, last: b.last})
	}
	if call.id > c.lastEarlyReset {
		c.earlyResets = 0
	}
	if call.canceled {
		call.cancelLocked()
	}
	return nil
}

func (c *Client) dataLocked(id uint32, data []byte, used int, last bool) error {
	call := c.calls[id]
	if call == nil {
		return nil
	}
	if call.held += used; !call.begun || call.held > c.window {
		return errProtocol
	}
	call.freed += used - len(data)
	call.deliverLocked(delivery{data: data, last: last})
	return nil
}

func (c *Client) widenLocked(id uint32, by int64) error {
	if call := c.calls[id]; call != nil {
		call.credit += by
	}
	return nil
}
