package livecopy

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/stripes"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// A shard that is electing, starting or overloaded is tried for this long.
	retryFor   = 30 * time.Second
	retryEvery = 50 * time.Millisecond

	changesPageBytes = 4 << 20
	// followEvery is well within the shortest history that a shard keeps.
	followEvery = 250 * time.Millisecond
)

// A Shard is a Store. It reads past fences, and writes only while the shard is loading.
type Shard struct {
	Name   string
	Client stripes.Shard
	// Followed are the keys whose changes Follow returns, or nil for all.
	Followed []shardapi.KeyRange

	run uint64 // see TakeOver
}

// Connect reaches a shard as a router does. The caller closes its Client.
func Connect(cluster *topology.Cluster, shard *topology.Shard, store *trust.Store) *Shard {
	return &Shard{Name: shard.Name, Client: stripes.ForCommand(cluster, shard, store)}
}

func (s *Shard) String() string { return "shard " + s.Name }

// ErrOtherLease is why a shard cannot take a part of a lease.
var ErrOtherLease = errors.New("it has another lease with that ID")

var shardErrors = map[shardapi.Code]error{
	shardapi.Compacted:     ErrOvertaken,
	shardapi.LeaseNotFound: ErrNoLease,
	shardapi.LeaseExists:   ErrOtherLease,
	shardapi.NotEmpty:      errors.New("it is not empty"),
	shardapi.Fenced:        errors.New("it is fenced, or no longer loading"),
	shardapi.Superseded:    errors.New("another run has taken over, or this one took so long that its fence was lifted"),
	shardapi.Refused:       errors.New("it is overloaded: repeat the command to go on"),
	shardapi.Unknown:       errors.New("a write was not answered: repeat the command to go on"),
	shardapi.NoLeader: errors.New("no leader answers: see `keyspace status`, and repeat the command to go on; " +
		"with TLS, it needs a machine's certificate"),
}

// Do makes a write, which must be one that can be repeated.
func (s *Shard) Do(ctx context.Context, op shardapi.Op, body []byte) (shardapi.Reply, error) {
	ticket := admission.Ticket{Level: admission.Normal, Cost: admission.Cost(len(body))}
	return s.persist(ctx, op, func() shardapi.Reply {
		reply := s.Client.Do(ctx, op, body, ticket)
		// A write in doubt must not run after a later one, and cannot once a linearizable read has answered.
		if reply.Code == shardapi.Unknown {
			if _, err := s.Revision(ctx); err == nil {
				reply.Code = shardapi.NoLeader
			}
		}
		return reply
	})
}

// Read is linearizable.
func (s *Shard) Read(ctx context.Context, q shardclient.Read) (shardapi.Reply, error) {
	q.Linearizable = true
	return s.persist(ctx, q.Op, func() shardapi.Reply { return s.Client.Read(ctx, q) })
}

func (s *Shard) persist(ctx context.Context, op shardapi.Op, attempt func() shardapi.Reply) (shardapi.Reply, error) {
	for began := time.Now(); ; {
		reply := attempt()
		switch code := reply.Code; {
		case code == shardapi.OK:
			return reply, nil
		case ctx.Err() != nil:
			return reply, context.Cause(ctx)
		case (code == shardapi.NoLeader || code == shardapi.Refused) && time.Since(began) < retryFor:
			time.Sleep(min(max(reply.RetryAfter, retryEvery), time.Second))
		case shardErrors[code] != nil:
			return reply, fmt.Errorf("%v: %w", s, shardErrors[code])
		default:
			return reply, fmt.Errorf("%v: operation %d failed with code %d", s, op, code)
		}
	}
}

// MoveState returns what keeps clients out of the shard.
func (s *Shard) MoveState(ctx context.Context) (shardapi.MoveState, error) {
	reply, err := s.Read(ctx, shardclient.Read{Op: shardapi.OpMoveState})
	if err != nil {
		return shardapi.MoveState{}, err
	}
	return shardapi.ParseMoveState(reply.Body)
}

// Revision implements Store.
func (s *Shard) Revision(ctx context.Context) (int64, error) {
	reply, err := s.Read(ctx, shardclient.Read{Op: shardapi.OpRevision})
	return reply.Revision, err
}

// Page reads the first page of a range.
func (s *Shard) Page(ctx context.Context, request etcdwire.Op) (page shardapi.Page, kvs []KeyValue, err error) {
	reply, err := s.Read(ctx, shardclient.Read{Op: shardapi.OpMoveRange, Body: etcdwire.EncodeRange(request), Bulk: true})
	if err == nil {
		page, err = shardapi.ParsePage(reply.Body)
	}
	if err == nil {
		kvs, err = etcdwire.ParseKeyValues(page.KVs)
	}
	return page, kvs, err
}

// Pages implements Store.
func (s *Shard) Pages(ctx context.Context, keys shardapi.KeyRange, use func(shardapi.KeyRange, []KeyValue) error) error {
	for {
		page, kvs, err := s.Page(ctx, etcdwire.Op{Key: keys.Start, End: RangeEnd(keys)})
		if err != nil {
			return err
		}
		if len(page.Next) == 0 {
			return use(keys, kvs)
		}
		if err := use(shardapi.KeyRange{Start: keys.Start, End: page.Next}, kvs); err != nil {
			return err
		}
		keys.Start = page.Next
	}
}

// Follow implements Store. What fails in the background is tried again, and reported, when the changes are wanted.
func (s *Shard) Follow(ctx context.Context, after int64, _ func(error)) Changes {
	ranges := s.Followed
	if ranges == nil {
		ranges = []shardapi.KeyRange{{}}
	}
	f, turn := NewFollower(after), semaphore.NewWeighted(1)
	fetch := func(ctx context.Context, wanted int64) error {
		if turn.Acquire(ctx, 1) != nil {
			return context.Cause(ctx)
		}
		defer turn.Release(1)
		for after < wanted {
			request := shardapi.ChangesRequest{From: after + 1, Ranges: ranges, MaxBytes: changesPageBytes}
			reply, err := s.Read(ctx, shardclient.Read{Op: shardapi.OpChanges, Body: request.Append(nil), Bulk: true})
			if err != nil {
				return err
			}
			changes, through, err := etcdwire.ParseChanges(reply.Body)
			if err == nil {
				after = max(after, through)
				err = f.Add(changes, after)
			}
			if err != nil {
				return fmt.Errorf("%v: %w", s, err)
			}
		}
		return nil
	}
	go func() {
		for pause.For(ctx, followEvery) {
			if now, err := s.Revision(ctx); err != nil || fetch(ctx, now) != nil {
				return
			}
		}
	}()
	return func(ctx context.Context, wanted int64) (map[string]KeyValue, int64, error) {
		if err := fetch(ctx, wanted); err != nil {
			return nil, 0, err
		}
		return f.Take(ctx, wanted)
	}
}

// Write implements Store.
func (s *Shard) Write(ctx context.Context, batch []KeyValue) error {
	var load shardapi.Load
	for i := range batch {
		load.KVs = batch[i].Append(load.KVs, 2)
	}
	return s.Step(ctx, shardapi.Step{Op: shardapi.OpLoad, Body: load.Append(nil)})
}
