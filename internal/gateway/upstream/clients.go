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

// clients are the connections to one apiserver on which one kind of Relay travels. One more is dialled whenever all are full.
type clients struct {
	dial func() (*h2.Client, error)

	mu      sync.Mutex
	open    []*h2.Client // is replaced, and never changed
	dials   int          // that have ended
	waiting []*Relay     // for the dial under way
	retired bool
}

func (c *clients) start(r *Relay) {
	for tried := -1; ; {
		c.mu.Lock()
		open, dials := c.open, c.dials
		if dials == tried {
			if c.waiting = append(c.waiting, r); len(c.waiting) == 1 {
				go c.grow()
			}
		}
		c.mu.Unlock()
		if dials == tried || r.startOn(open) {
			return
		}
		tried = dials
	}
}

func (c *clients) grow() {
	client, err := c.dial()
	c.mu.Lock()
	first := c.waiting[0]
	c.mu.Unlock()
	// The first goes before the connection is shared. So each dial serves somebody, or fails everybody.
	if err == nil && !first.startOn([]*h2.Client{client}) {
		client.Leave()
		err = ErrUnsent
	}
	c.mu.Lock()
	waiting := c.waiting
	c.waiting, c.open, c.dials = nil, slices.DeleteFunc(slices.Clone(c.open), (*h2.Client).Leaving), c.dials+1
	if err == nil {
		if c.open, waiting = append(c.open, client), waiting[1:]; c.retired {
			defer client.Leave()
		}
	}
	c.mu.Unlock()
	for _, r := range waiting {
		if err != nil {
			(*relayReceiver)(r).Failed(err)
		} else {
			c.start(r)
		}
	}
}

// retire ends each connection after its last request.
func (c *clients) retire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.retired = true
	for _, client := range c.open {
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
