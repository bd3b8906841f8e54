package fleet

import (
	"net"
	"sync"
)

// openConns are those that a balancer has dialled, and that are not closed yet. It is safe for concurrent use.
type openConns struct{ all sync.Map } // with a *balancedConn for each key

type balancedConn struct {
	*net.TCPConn
	among *openConns
}

func (o *openConns) add(conn net.Conn) net.Conn {
	balanced := &balancedConn{conn.(*net.TCPConn), o}
	o.all.Store(balanced, nil)
	return balanced
}

func (c *balancedConn) Close() error {
	c.among.all.Delete(c)
	return c.TCPConn.Close()
}

// HangUp ends every node's connections at once, as a load balancer does when it restarts.
func (f *Fleet) HangUp() {
	f.inEachCrew(func(c *crewProcess) error { return c.call("HangUp", struct{}{}, nil) })
}

// HangUp has each connection's client read its end, and so close it.
func (c *Crew) HangUp(struct{}, *struct{}) error {
	var open []*balancedConn // first, so that those which replace them are spared
	for conn := range c.balancer.open.all.Range {
		open = append(open, conn.(*balancedConn))
	}
	for _, conn := range open {
		_ = conn.CloseRead() // an error means that it has ended
	}
	return nil
}
