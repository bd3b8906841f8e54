// Package leaseparts lets one shard's TTL lease hold keys in others.
//
// A lease belongs to the shard that granted it, its home. Any other shard with its keys, a holder, has a part: a lease
// with a timer of its own, which names the home and the grant. The home lists the parts. No shard's writes ever wait for another.
//
// The invariant is that a part takes keys only once it is listed, and then outlasts every acknowledged grant and keep-alive by the TTL.
//
//   - A part is made closed, then listed, and then opened with the time that the lease had left as it was listed. That covers all earlier keep-alives.
//   - A keep-alive renews the lease, gets the list in the same step, and is acknowledged only once it has renewed each listed part.
//   - A part is made before it is listed, and its holder never gives its number again. So if a listed part is missing, the holder can tell whether
//     it has ended, which ends the lease, or was lost in a restore or a recovery.
//   - A Revoke ends the lease with all its parts, or nothing: see intent.go. The home lists the parts of a lease that has ended until they have too.
//   - No keep-alive is acknowledged once the home, or a holder with a part, has been restored, recovered or reopened: see unrenewable.go.
//   - Such a home may have lost some of a list. It searches every holder before a Revoke trusts that list again.
//
// Any step may be repeated, overtaken or left out by a caller that dies.
package leaseparts

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/presence"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

// A Shard is the client of one.
type Shard interface {
	Do(context.Context, shardapi.Op, []byte, admission.Ticket) shardapi.Reply
	Read(context.Context, shardclient.Read) shardapi.Reply
}

// Shards returns the shard with a name, or nil if that is not known yet.
type Shards func(name string) Shard

// A Home is the way to one shard's leases and all their parts.
type Home struct {
	Name    string
	Shards  Shards
	Holders func() []string                   // the shards in which clients may have used its leases; nil for a caller that cannot reach them all
	Class   func(shard string) topology.Class // nil takes all for normal
}

// A ShardError is a reply that is not OK. LeaseNotFound means that the lease has ended.
type ShardError struct {
	Shard      string
	Code       shardapi.Code
	RetryAfter time.Duration
}

func (e ShardError) Error() string {
	return fmt.Sprintf("shard %s: a step of a TTL lease failed with code %d", e.Shard, e.Code)
}

// CodeOf returns the code of a ShardError, OK for nil, and otherwise Unknown.
func CodeOf(err error) shardapi.Code {
	if e, ok := errors.AsType[ShardError](err); ok || err == nil {
		return e.Code
	}
	return shardapi.Unknown
}

func (h Home) failure(code shardapi.Code) error { return ShardError{Shard: h.Name, Code: code} }

// AskingFacts marks a grant, revoke, keep-alive or TimeToLive, so that FactsIn can read the reply to any but the first.
func AskingFacts(request []byte) []byte { return etcdwire.AppendInt(request, shardapi.FactsField, 1) }

// FactsIn returns what a reply says of its lease.
func FactsIn(reply []byte) (shardapi.LeaseFacts, error) {
	return shardapi.ParseLeaseFacts(etcdwire.Bytes(reply, shardapi.FactsField))
}

func (shards Shards) call(name string, ask func(Shard) shardapi.Reply) (shardapi.Reply, error) {
	reply := shardapi.Reply{Code: shardapi.NoLeader}
	if s := shards(name); s != nil {
		reply = ask(s)
	}
	if reply.Code != shardapi.OK {
		return reply, ShardError{name, reply.Code, reply.RetryAfter}
	}
	return reply, nil
}

func (shards Shards) read(ctx context.Context, name string, op shardapi.Op, body []byte) (shardapi.Reply, error) {
	return shards.call(name, func(s Shard) shardapi.Reply {
		return s.Read(ctx, shardclient.Read{Op: op, Body: body, Linearizable: true})
	})
}

// look returns what a shard knows of a part or a lease, and the revision at which it knew that.
func (shards Shards) look(ctx context.Context, p shardapi.LeasePart) (shardapi.LeaseFacts, int64, error) {
	reply, err := shards.read(ctx, p.Shard, shardapi.OpLeaseFacts, p.Append(nil))
	if err != nil {
		return shardapi.LeaseFacts{}, 0, err
	}
	facts, err := shardapi.ParseLeaseFacts(reply.Body)
	return facts, reply.Revision, err
}

// A result is the number in a reply, and its revision.
type result struct{ value, revision int64 }

// write takes a step. Its client's call has been admitted, so it waits in no queue.
// Only the end of a part deletes keys, and so must not follow a read that came after its client gave up.
func (shards Shards) write(ctx context.Context, name string, op shardapi.Op, body []byte) (result, error) {
	if op != shardapi.OpPartEnd {
		ctx = presence.With(ctx, presence.Tie{})
	}
	reply, err := shards.call(name, func(s Shard) shardapi.Reply { return s.Do(ctx, op, body, systemTicket()) })
	r := codec.NewReader(reply.Body)
	return result{value: r.Int(), revision: reply.Revision}, err
}

func systemTicket() admission.Ticket {
	return admission.Ticket{Level: admission.System, Cost: admission.Cost(0)}
}

// Facts returns what the home knows of an ID.
func (h Home) Facts(ctx context.Context, id int64) (shardapi.LeaseFacts, error) {
	facts, _, err := h.Shards.look(ctx, shardapi.LeasePart{ID: id, Shard: h.Name})
	return facts, err
}

// each does all at once, and waits for all.
func each[T any](items []T, do func(int, T) error) error {
	if len(items) == 1 {
		return do(0, items[0])
	}
	var all errgroup.Group
	for i, item := range items {
		all.Go(func() error { return do(i, item) })
	}
	return all.Wait()
}
