package front

import "context"

// A greeting is one handshake. It has one of the server's places while it computes, and none while it waits for its peer.
// So the nodes of a gateway that has gone connect as fast as those cores allow, and leave the others to the nodes that are connected.
type greeting struct {
	places chan struct{}
	over   <-chan struct{}
	placed bool
}

func (g *greeting) enter() error {
	select {
	case g.places <- struct{}{}:
		g.placed = true
		return nil
	case <-g.over:
		return context.Canceled
	}
}

func (g *greeting) leave() {
	if g.placed {
		g.placed = false
		<-g.places
	}
}
