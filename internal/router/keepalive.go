package router

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"example.com/keyspace.git/internal/cluster/access"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/rpc"
	"example.com/keyspace.git/internal/wire/session"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

// maxRenewals is how many keep-alives of one stream may be on their way through the logs. One with a part takes two commits in turn.
const maxRenewals = 1024

// partsPatience is how long a renewal's parts hold up the answers behind it. A shard that is down must end no lease that has no key there.
const partsPatience = 250 * time.Millisecond

// What counts against a connection's memory: a stream with its goroutines and queue, and a renewal's goroutine.
const streamBytes, waitingRenewalBytes = 16 << 10, 12 << 10

// A renewal is one keep-alive.
type renewal struct {
	session.Write
	port     *port
	home     *shard // of the lease
	id       int64
	claim    claim
	stream   *rpc.Stream
	memory   *streamCharges
	stranded *strandedLeases

	due    chan struct{} // closed once it is done, or should be waited for no longer
	done   chan struct{} // closed once the fields below are set; is replaced before due is closed, if at all
	answer []byte
	err    error
}

// Tie is that of the stream, if its client uses grpc-go. Other libraries may answer pings only as often as their program's
// event loop turns, and a busy one would lose its lease. A renewal changes no key, so no read of a key has to settle it.
func (r *renewal) Tie() presence.Tie {
	if r.stream.Library() != rpc.GoLibrary {
		return presence.Tie{}
	}
	return r.stream.Tie()
}

// Canceled reports whether the client has given up.
func (r *renewal) Canceled() bool { return r.stream.Context().Err() != nil }

// Done takes the home's reply.
func (r *renewal) Done(reply shardapi.Reply) {
	if lease, _ := leaseparts.FactsIn(reply.Body); reply.Code != shardapi.LeaseChanged && len(lease.Parts) == 0 && !lease.Unlisted && !lease.Unrenewable && r.port.keeperOf(lease) == nil {
		r.finish(r.stream.Context(), reply)
	} else if r.memory.take(waitingRenewalBytes) {
		r.done, reply.Body = make(chan struct{}), bytes.Clone(reply.Body)
		go r.finishElsewhere(reply, lease)
	} else {
		code := shardapi.Refused
		if reply.Code == shardapi.OK {
			code = shardapi.Unknown // the home has renewed it
		}
		r.done = make(chan struct{}) // the failure is this lease's own
		r.finish(r.stream.Context(), shardapi.Reply{Code: code})
		close(r.due)
	}
}

// finishElsewhere is for a renewal that needs more than one write in its home.
func (r *renewal) finishElsewhere(reply shardapi.Reply, lease shardapi.LeaseFacts) {
	defer r.memory.giveBack(waitingRenewalBytes)
	p, patience := r.port, partsPatience
	for _, part := range lease.Parts {
		if holder := p.shards[p.cluster.Shard(part.Shard)]; holder != nil && holder.isDown() {
			r.stranded.note(holder, r.id, time.Duration(lease.TTL)*time.Second)
			patience = 0
		}
	}
	stopWaiting := sync.OnceFunc(func() { close(r.due) })
	defer stopWaiting()
	defer time.AfterFunc(patience, stopWaiting).Stop()
	ctx, cancel := context.WithDeadline(presence.With(r.stream.Context(), r.Tie()), r.claim.limit())
	defer cancel()
	if reply.Code == shardapi.LeaseChanged { // the client is restricted, and is not known to have granted the lease
		_, err := p.checkLease(ctx, r.claim.ticket, trust.Identity(r.stream.Peer().TLS), access.Put, r.id)
		if reply = (shardapi.Reply{Code: p.home.notInDoubt(err).code}); err == nil {
			reply = p.home.client.Do(ctx, shardapi.OpLeaseKeepAlive, leaseparts.AskingFacts(encodeInts(r.id)), r.claim.ticket)
		}
	} else if keeper := p.keeperOf(lease); keeper != nil {
		reply = r.renewImported(ctx, keeper, reply.Revision)
	}
	r.finish(ctx, reply)
}

// finish renews any parts that the home's reply lists, and sets the answer.
func (r *renewal) finish(ctx context.Context, reply shardapi.Reply) {
	ttl, _ := etcdwire.Int(reply.Body, 3)
	lease, malformed := leaseparts.FactsIn(reply.Body)
	err := cmp.Or(errorOf(reply), malformed)
	switch {
	case lease.Kind != shardapi.WholeLease:
		ttl = 0
	case err == nil && (lease.Unrenewable || ttl > 0 && (len(lease.Parts) > 0 || lease.Unlisted)):
		ttl, err = r.renewParts(ctx, lease, ttl)
	}
	r.claim.count(outcomeOf(err).code)
	r.answer, r.err = etcdwire.AppendInt(etcdwire.AppendInt(r.port.home.header(reply.Revision), 2, r.id), 3, ttl), err
	close(r.done)
}

// renewParts returns the TTL or the error that the client is told.
func (r *renewal) renewParts(ctx context.Context, lease shardapi.LeaseFacts, ttl int64) (int64, error) {
	if lease.Unrenewable && ttl > 0 { // it is from before a reopening, which the home's log does not heed by itself
		_ = r.home.leases().StopRenewals(ctx, lease) // or else the next keep-alive does
	}
	err := r.home.leases().Renew(ctx, lease)
	switch {
	case err == nil:
		return ttl, nil
	case errors.Is(err, leaseparts.ErrUnrenewable): // it has not ended, so a TTL of 0 would be wrong
		return 0, outcome{code: shardapi.LeaseUnrenewable}
	case outcomeOf(err).code == shardapi.LeaseNotFound:
		return 0, nil
	}
	return 0, outcome{code: shardapi.Unknown} // the home has renewed it
}

// send waits for the answer, and sends it. A failure that is the lease's own gets no answer
// on a stream that has others, since an error would end the stream for those too.
func (r *renewal) send(manyLeases *atomic.Bool) error {
	select {
	case <-r.done:
	case <-r.stream.Context().Done():
		return outcome{code: shardapi.Unknown}
	}
	switch {
	case r.err == nil:
		return r.stream.Send(r.answer)
	case r.done != r.due && manyLeases.Load():
		return nil
	}
	return r.err
}

// leaseKeepAlive answers in order, apart from renewals whose parts are slow. It does not wait for one
// renewal before it starts the next: a client renews all its leases on one stream.
func (p *port) leaseKeepAlive(stream *rpc.Stream) error {
	memory := &streamCharges{stream: stream}
	defer memory.close()
	if !memory.take(streamBytes) {
		return outcome{code: shardapi.Refused}
	}
	ctx, renewals := stream.Context(), make(chan *renewal, maxRenewals)
	var ended error
	var manyLeases atomic.Bool
	go func() {
		defer close(renewals)
		ended = p.startRenewals(stream, memory, renewals, &manyLeases)
	}()
	var late sync.WaitGroup
	for r := range renewals {
		select {
		case <-r.due:
		case <-ctx.Done():
			return outcome{code: shardapi.Unknown}
		}
		select {
		case <-r.done:
			if err := r.send(&manyLeases); err != nil {
				return err
			}
		default:
			late.Go(func() {
				if err := r.send(&manyLeases); err != nil {
					stream.Abort(err)
				}
			})
		}
	}
	if errors.Is(ended, io.EOF) {
		late.Wait()
		return nil
	}
	return ended
}

// startRenewals takes the stream's requests until it ends.
func (p *port) startRenewals(stream *rpc.Stream, memory *streamCharges, started chan<- *renewal, manyLeases *atomic.Bool) error {
	stranded := &strandedLeases{memory: memory, byHolder: map[*shard]map[int64]time.Time{}}
	for first := int64(0); ; {
		body, err := stream.Recv()
		if err != nil {
			return err
		}
		id, ok := etcdwire.Int(body, 1)
		if !ok {
			return etcdwire.ErrMalformed
		}
		if first = cmp.Or(first, id); id != first {
			manyLeases.Store(true)
		}
		if manyLeases.Load() && stranded.isRepeat(id) {
			continue
		}
		r := &renewal{port: p, home: p.home, id: id, stream: stream, memory: memory, stranded: stranded, due: make(chan struct{})}
		if r.claim, err = p.admit(stream, p.home, access.Lease, nil, len(body)); err != nil {
			return err
		}
		r.start()
		select {
		case started <- r:
		case <-stream.Context().Done():
			return stream.Context().Err()
		}
	}
}

func (r *renewal) start() {
	p, id, stream := r.port, r.id, r.stream
	r.done = r.due
	request := encodeInts(id)
	if identity := trust.Identity(stream.Peer().TLS); p.restricts(identity, access.Put) {
		request = encodeInts(id, granterOf(identity), etcdwire.Flag(true))
	}
	r.Write = session.Write{
		Op: shardapi.OpLeaseKeepAlive, Body: leaseparts.AskingFacts(request), Deadline: stream.Deadline(), Ticket: r.claim.ticket, Caller: r,
	}
	p.home.client.Submit(&r.Write)
}
