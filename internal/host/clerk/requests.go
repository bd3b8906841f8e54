package clerk

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/cluster/controller"
	"example.com/keyspace.git/internal/host/adminserver"
)

// ErrNotLeader refuses a request, or leaves its outcome unknown.
var ErrNotLeader error = adminserver.RefusalError{Status: http.StatusServiceUnavailable, Cause: errors.New("this machine does not lead the catalog")}

// awaitTurn returns the latest copy, once the machine may propose the revision after it.
func (c *Clerk) awaitTurn(ctx context.Context) (Copy, error) {
	for {
		c.mu.Lock()
		latest, ready, leads, stirred := c.copy, c.ready, c.node.Leads(time.Since(c.began)), c.stirred
		c.mu.Unlock()
		if !leads {
			return latest, ErrNotLeader
		} else if ready {
			return latest, nil
		}
		select {
		case <-stirred:
		case <-time.After(tick):
		case <-ctx.Done():
			return latest, ErrNotLeader
		}
	}
}

// commit reports whether a state has become the revision after a copy. If not, it still may, unless the catalog has gone on.
func (c *Clerk) commit(ctx context.Context, after Copy, next *catalog.State) (committed bool) {
	c.do(func(time.Duration) {
		if committed = c.ready && c.node.State() == after.State; committed {
			c.node.Propose(next)
		}
	})
	for committed {
		select {
		case <-after.Stale:
			return *after.next == next
		case <-time.After(tick):
			latest, _ := c.awaitTurn(ctx) // the proposal is over, one way or another
			committed = latest.State != after.State
		}
	}
	return false
}

func (c *Clerk) serveRequest(r *http.Request) (any, error) {
	var request catalog.Request
	if err := adminserver.Decode(r, &request); err != nil {
		return nil, err
	}
	return c.Request(r.Context(), request)
}

// Request returns the committed state that is as a command asks.
func (c *Clerk) Request(ctx context.Context, request catalog.Request) (*catalog.State, error) {
	for {
		latest, err := c.awaitTurn(ctx)
		if err != nil {
			return nil, err
		}
		switch next, err := controller.Grant(latest.State, latest.Cluster, request, time.Now()); {
		case errors.Is(err, controller.ErrBusy) && latest.Operation.Kind == catalog.Hold && c.holds.isDetached(latest.Operation.ID):
			return nil, adminserver.RefusalError{Status: http.StatusLocked, Cause: fmt.Errorf("%w. That does not answer, and is given up within %v", err, firstAttach)}
		case errors.Is(err, controller.ErrBusy):
			return nil, adminserver.RefusalError{Status: http.StatusLocked, Cause: err}
		case err != nil:
			return nil, err
		case next == nil:
			return latest.State, nil
		case c.Whole && request.Operation.Kind == catalog.Apply && next.File != latest.File:
			return nil, errors.New("`keyspace up` takes a new cluster file only when it starts")
		case c.commit(ctx, latest, next):
			return next, nil
		}
	}
}
