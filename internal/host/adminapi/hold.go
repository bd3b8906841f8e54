package adminapi

import (
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/catalog"
	"example.com/keyspace.git/internal/wire/pause"
)

const (
	// A leader writes to a Hold's connection twice a second.
	holdSilence = 2 * time.Second
	// holdLost is well short of the time for which a new leader keeps a Hold that is not attached.
	holdLost = 10 * time.Second
)

var errHoldLost = errors.New("this command has lost touch with the catalog, so another command could start: run this one again to go on")

// A Hold is an operation whose work a command does. It keeps other operations out for as long as the
// command stays attached to the catalog's leader. Once lost, it stays lost. A nil Hold is never lost.
type Hold struct {
	catalog   *Catalog
	operation catalog.Operation
	ctx       context.Context // ends when it is lost or closed
	end       context.CancelCauseFunc
	keeping   sync.WaitGroup
}

// Hold begins an operation for a command, which must close it.
func (c *Catalog) Hold(ctx context.Context, command string) (*Hold, error) {
	h := &Hold{catalog: c, operation: NewOperation(catalog.Hold, command)}
	if _, err := c.Request(ctx, catalog.Request{Operation: h.operation}); err != nil {
		return nil, err
	}
	h.ctx, h.end = context.WithCancelCause(context.WithoutCancel(ctx)) // an interrupted command may still have a step to finish
	attached := make(chan struct{})
	h.keeping.Go(func() { h.keep(sync.OnceFunc(func() { close(attached) })) })
	select {
	case <-attached:
		return h, nil
	case <-h.ctx.Done():
		return nil, h.Err()
	}
}

// NewOperation returns one with an ID of its own.
func NewOperation(kind catalog.Kind, command string) catalog.Operation {
	return catalog.Operation{ID: rand.Text(), Kind: kind, Command: command}
}

func (h *Hold) keep(attached func()) {
	lost := time.AfterFunc(holdLost, func() { h.end(errHoldLost) })
	defer lost.Stop()
	for again := true; again; again = pause.For(h.ctx, retryEvery) {
		if StatusOf(h.attach(func() { lost.Reset(holdLost); attached() })) == http.StatusConflict {
			h.end(errHoldLost)
		}
	}
}

// attach calls heard at each sign from the leader, until those stop.
func (h *Hold) attach(heard func()) error {
	leader, err := h.catalog.Leader(h.ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	// To hang up on a leader that is only slow would let the Hold lapse there.
	silence := time.AfterFunc(holdSilence, func() {
		for ; pause.For(ctx, retryEvery); pause.For(ctx, holdSilence) {
			if now, err := h.catalog.Leader(ctx); err == nil && now.Term != leader.Term {
				cancel()
			}
		}
	})
	defer silence.Stop()
	signs, err := h.catalog.client.Do(ctx, http.MethodPost, leader.Address, "/catalog/hold?id="+h.operation.ID, nil)
	if err != nil {
		return err
	}
	defer signs.Close()
	for sign := make([]byte, 1024); ; heard() {
		if _, err := signs.Read(sign); err != nil {
			return err
		}
		if silence.Stop() {
			silence.Reset(holdSilence)
		}
	}
}

// Commit makes a file the cluster's. Its generation must be the catalog's.
func (h *Hold) Commit(ctx context.Context, file []byte) (catalog.State, error) {
	return h.catalog.Request(h.Guard(ctx), catalog.Request{Operation: h.operation, File: string(file)})
}

// Err is nil while the Hold lasts.
func (h *Hold) Err() error {
	if h == nil {
		return nil
	}
	return context.Cause(h.ctx)
}

// Guard returns a context that ends with ctx, or with the Hold.
func (h *Hold) Guard(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancelCause(ctx)
	context.AfterFunc(h.ctx, func() { cancel(h.Err()) })
	return ctx
}

// Close lets other operations in. It waits out an election, since a new leader would keep the Hold for longer than that.
func (h *Hold) Close() {
	_, _ = h.catalog.Request(h.ctx, catalog.Request{Operation: h.operation, End: true}) // or else it lapses
	h.end(nil)
	h.keeping.Wait()
}
