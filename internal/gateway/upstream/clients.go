package upstream

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync"

	"example.com/keyspace.git/internal/gateway/apicall"
	"example.com/keyspace.git/internal/gateway/h2"
)

const (
	// usualStreams is an apiserver's default limit on a connection's streams.
	usualStreams = 100
	// One dial is under way for each usualStreams of the requests that wait, up to mostDials.
	mostDials = 8
)

// clients are the connections to one apiserver on which one kind of Relay travels. More are dialled whenever all are full.
// Watches keep thousands of them full, so only those that may have room are listed.
type clients struct {
	dial func() (*h2.Client, error)

	mu       sync.Mutex
	withRoom []*h2.Client
	waiting  []*Relay // for a dial
	dials    int      // under way
	retired  bool
}

func (c *clients) start(r *Relay) {
	for client := c.clientOrWait(r); client != nil; client = c.clientOrWait(r) {
		if r.startOn(client) {
			return
		}
	}
}

// clientOrWait returns a connection that has room. If there is none, it has the request wait for a dial.
func (c *clients) clientOrWait(r *Relay) *h2.Client {
	c.mu.Lock()
	defer c.mu.Unlock()
	client := c.clientLocked()
	if client == nil {
		c.waiting = append(c.waiting, r)
		c.dialLocked()
	}
	return client
}

func (c *clients) clientLocked() *h2.Client {
	for last := len(c.withRoom) - 1; last >= 0; last-- {
		client := c.withRoom[last]
		if client.HasRoom(c) {
			return client
		}
		c.withRoom[last], c.withRoom = nil, c.withRoom[:last]
	}
	return nil
}

// Add is h2.Pool's.
func (c *clients) Add(client *h2.Client) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.addLocked(client)
}

func (c *clients) addLocked(client *h2.Client) {
	if c.retired {
		client.Leave()
	} else {
		c.withRoom = append(c.withRoom, client)
	}
}

func (c *clients) dialLocked() {
	for ; c.dials < mostDials && c.dials*usualStreams < len(c.waiting); c.dials++ {
		go c.grow()
	}
}

// grow dials one connection. Requests that wait get it before it is shared, so each dial serves somebody, or fails everybody.
func (c *clients) grow() {
	client, err := c.dial()
	if err == nil {
		err = c.serveWaiting(client)
	}
	var failed []*Relay
	c.mu.Lock()
	c.dials--
	if err != nil {
		failed, c.waiting = c.waiting, nil
	}
	c.dialLocked()
	c.mu.Unlock()
	for _, r := range failed {
		(*relayReceiver)(r).Failed(err)
	}
}

// serveWaiting fails if a new connection takes no request at all.
func (c *clients) serveWaiting(client *h2.Client) error {
	for served := 0; ; served++ {
		r := c.nextOrShare(client)
		if r == nil {
			return nil
		}
		if r.startOn(client) {
			continue
		}
		c.mu.Lock()
		c.waiting = slices.Insert(c.waiting, 0, r)
		c.mu.Unlock()
		if served == 0 {
			client.Leave()
			return ErrUnsent
		}
		c.Add(client)
		return nil
	}
}

// nextOrShare returns the request that has waited longest. If none waits, it lists the connection for later ones.
func (c *clients) nextOrShare(client *h2.Client) (r *Relay) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.waiting) == 0 {
		c.addLocked(client)
		return nil
	}
	r, c.waiting[0], c.waiting = c.waiting[0], nil, c.waiting[1:]
	return r
}

// retire ends each connection after its last request. One that is full learns of that when it has room again.
func (c *clients) retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
	for _, client := range c.withRoom {
		client.Leave()
	}
}

// dialClient returns a connection once the apiserver has greeted it. Any error is an ErrUnsent.
func (s *Server) dialClient(config *tls.Config, kind apicall.Kind) (*h2.Client, error) {
	conn, err := s.dialTwo(context.Background(), config)
	if err != nil {
		return nil, err
	}
	socket := socketOf(conn)
	client := h2.NewClient(conn, socket, ways[kind].window, ways[kind].silence)
	if err := s.loops[kind].Adopt(socket, client); err != nil {
		return nil, errors.Join(ErrUnsent, err)
	}
	<-client.Greeted
	return client, nil
}
