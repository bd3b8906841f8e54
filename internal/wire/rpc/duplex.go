package rpc

import (
	"context"
	"io"
	"sync"

	"google.golang.org/grpc/status"
)

// duplex is a stream with blocking sends and receives: a streaming call, at either end.
type duplex struct {
	stream
	// sending is held through a send, since a stream queues one message at a time.
	sending sync.Mutex

	// The rest is guarded by t.mu.
	changed sync.Cond
	inbox   [][]byte
	// failure is why the stream closed, unless it succeeded.
	failure *status.Status
}

func (d *duplex) openLocked(t *transport, id uint32, e exchange) {
	d.stream.openLocked(t, id, e)
	d.changed.L = (*transportLock)(t)
}

// transportLock is t.mu for a waiter that may leave output behind.
type transportLock transport

func (l *transportLock) Lock()   { l.mu.Lock() }
func (l *transportLock) Unlock() { (*transport)(l).unlock() }

// abortWith closes the stream when ctx ends, unless stop is called first.
func (d *duplex) abortWith(ctx context.Context) (stop func() bool) {
	return context.AfterFunc(ctx, func() {
		d.t.mu.Lock()
		defer d.t.unlock()
		d.exchange.abortLocked(status.FromContextError(ctx.Err()))
	})
}

// Recv returns the next message, which the caller owns. After the last it
// returns io.EOF if the peer finished cleanly, and a status error if not.
func (d *duplex) Recv() ([]byte, error) {
	d.t.mu.Lock()
	defer d.t.unlock()
	for {
		if message, ok, err := d.takeLocked(); ok || err != nil {
			return message, err
		}
		d.changed.Wait()
	}
}

func (d *duplex) takeLocked() (message []byte, ok bool, err error) {
	if len(d.inbox) == 0 {
		if d.closed || d.peerEnded {
			err = d.endErrorLocked()
		}
		return nil, false, err
	}
	message = d.inbox[0]
	d.inbox[0], d.inbox = nil, d.inbox[1:]
	d.inboxBytes -= prefixBytes + len(message)
	d.releaseLocked(len(message) + messageOverheadBytes)
	d.reopenWindowLocked()
	return message, true, nil
}

// sendLocked returns once the message has been copied out, or the stream has closed.
func (d *duplex) sendLocked(parts [][]byte) error {
	if d.closed {
		return d.endErrorLocked()
	}
	size := Size(parts)
	if d.trySendLocked(size, parts) {
		return nil
	}
	d.queueLocked(size, parts...)
	for d.unsentBytes > 0 {
		if d.closed {
			return d.endErrorLocked()
		}
		d.changed.Wait()
	}
	return nil
}

func (d *duplex) endErrorLocked() error {
	if d.failure == nil {
		return io.EOF
	}
	return d.failure.Err()
}

func (d *duplex) messageLocked(message []byte) {
	d.inbox = append(d.inbox, message)
	d.inboxBytes += prefixBytes + len(message)
	d.changed.Broadcast()
}

func (d *duplex) sentLocked() { d.changed.Broadcast() }

func (d *duplex) closedLocked(why *status.Status) {
	d.failure = why
	d.changed.Broadcast()
}

func (d *duplex) notify() {}
