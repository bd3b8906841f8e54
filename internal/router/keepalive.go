package router

import (
	"cmp"
	"errors"
	"io"
	"sync/atomic"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/router/session"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// maxRenewals is how many keep-alives of one stream may be on their way through the log.
const maxRenewals = 256

// A renewal is one keep-alive.
type renewal struct {
	session.Write
	port   *port
	id     int64
	claim  claim
	stream *rpc.Stream

	done   chan struct{} // closed once the fields below are set
	answer []byte
	err    error
}

// Tie is that of the stream.
func (r *renewal) Tie() presence.Tie { return r.stream.Tie() }

// Canceled reports whether the client has given up.
func (r *renewal) Canceled() bool { return r.stream.Context().Err() != nil }

// Done takes the shard's reply.
func (r *renewal) Done(reply shardapi.Reply) {
	if reply.Code == shardapi.LeaseChanged {
		go r.renewIfPermitted()
		return
	}
	r.claim.count(reply.Code)
	r.answer, r.err = append(r.claim.shard.header(reply.Revision), reply.Body...), errorOf(reply)
	close(r.done)
}

// leaseKeepAlive answers in order, but does not wait for one renewal before it
// starts the next: a client renews all its leases on one stream.
func (p *port) leaseKeepAlive(stream *rpc.Stream) error {
	ctx, renewals := stream.Context(), make(chan *renewal, maxRenewals)
	var ended error
	var manyLeases atomic.Bool
	go func() {
		defer close(renewals)
		for first := int64(0); ended == nil; {
			var r *renewal
			if r, ended = p.startRenewal(stream); ended == nil {
				if first = cmp.Or(first, r.id); r.id != first {
					manyLeases.Store(true)
				}
				select {
				case renewals <- r:
				case <-ctx.Done():
					ended = ctx.Err()
				}
			}
		}
	}()
	for r := range renewals {
		select {
		case <-r.done:
		case <-ctx.Done():
			return outcome{code: shardapi.Unknown}
		}
		if outcomeOf(r.err).code == shardapi.Denied && manyLeases.Load() {
			continue // an error would end the stream for its other leases too
		}
		if r.err != nil {
			return r.err
		}
		if err := stream.Send(r.answer); err != nil {
			return err
		}
	}
	if errors.Is(ended, io.EOF) {
		return nil
	}
	return ended
}

// startRenewal waits for the stream's next request.
func (p *port) startRenewal(stream *rpc.Stream) (*renewal, error) {
	body, err := stream.Recv()
	if err != nil {
		return nil, err
	}
	id, ok := etcdwire.Int(body, 1)
	if !ok {
		return nil, etcdwire.ErrMalformed
	}
	r := &renewal{port: p, id: id, stream: stream, done: make(chan struct{})}
	if r.claim, err = p.admit(stream.Peer(), p.home, access.Lease, nil, len(body)); err != nil {
		return nil, err
	}
	var renewer int64
	if identity := trust.Identity(stream.Peer().TLS); p.restricts(identity, access.Put) {
		renewer = numberOf(identity)
	}
	r.submit(renewer)
	return r, nil
}

// submit sends the renewal. Unless renewer is 0, the shard turns it back if another identity has granted the lease.
func (r *renewal) submit(renewer int64) {
	r.Write = session.Write{
		Op: shardapi.OpLeaseKeepAlive, Body: encodeInts(r.id, renewer), Deadline: r.stream.Deadline(), Ticket: r.claim.ticket, Caller: r,
	}
	r.port.home.client.Submit(&r.Write)
}
