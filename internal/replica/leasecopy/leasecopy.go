// Package leasecopy ends a shard's copies of other shards' TTL leases when those leases have ended.
//
// A lease belongs to the shard that granted it, its lender. A router has another shard
// adopt a copy, which has no timer, when a write there first names the lease. The lender
// records a copy before it is made and until it has been ended. Every step can be repeated.
//
// The work is done beside the replicas of the shard that holds the copies, so it needs no
// process that their keys do not need anyway.
package leasecopy

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"example.com/keyspace.git/internal/cluster/admission"
	"example.com/keyspace.git/internal/cluster/topology"
	"example.com/keyspace.git/internal/router/shardclient"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/pause"
	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/trust"
)

const (
	// An idle lender ends a lease up to 250 ms late, and the promise is 500 ms.
	sweepEvery = 50 * time.Millisecond
	// A follower sweeps too, in case its leader is cut off from the lender.
	followerSweepEvery = 3 * sweepEvery
	// A lender's leader may be cut off from here, which takes a second to notice.
	leaderPatience = 100 * time.Millisecond
	// What no event announces is looked for this often: see tender.follow.
	lookEvery = time.Minute
	// A shard with no copies keeps no connection to its lenders for longer than this.
	restAfter = 5 * time.Second
)

// Options say which shard to tend.
type Options struct {
	Cluster *topology.Cluster
	Shard   *topology.Shard
	Trust   *trust.Store
	Log     *slog.Logger
	// Standing reports whether this process leads the shard, and whether it holds any copy.
	Standing func() (leads, holdsCopies bool)
	// KeepsSeals reports whether a test has forbidden the lifting of old seals.
	KeepsSeals func() bool
}

// A tender is the work for one shard.
type tender struct {
	Options
	holder   client
	lenders  []client
	auditDue chan struct{}
}

// Run tends the shard's copies, and its record of other shards' copies, until ctx ends.
func Run(ctx context.Context, o Options) {
	var lending sync.WaitGroup
	defer lending.Wait()
	lending.Go(func() { auditBorrowers(ctx, o) })
	if len(o.Cluster.Lenders(o.Shard)) == 0 {
		return
	}
	t := &tender{Options: o, holder: connect(o, o.Shard), auditDue: make(chan struct{}, 1)}
	defer t.holder.Close()
	for _, s := range o.Cluster.Lenders(o.Shard) {
		lender := connect(o, s)
		defer lender.Close()
		t.lenders = append(t.lenders, lender)
	}
	var working sync.WaitGroup
	for _, lender := range t.lenders { // apart, so that one that is down delays no other
		working.Go(func() { t.follow(ctx, lender) })
	}
	working.Go(func() { t.auditWhenDue(ctx) })
	working.Wait()
}

// follow ends the copies that a lender asks to have ended.
//
// Only a restore or a recovery loses a record, and each brings a new leader, so that is when to audit.
// The look once a minute finds a copy whose adoption was then under way, and a record whose copy was never made.
func (t *tender) follow(ctx context.Context, lender client) {
	var seen shardclient.View
	for looked, unfinished := time.Now(), false; pause.For(ctx, sweepEvery); {
		leads, holdsCopies := t.Standing()
		if !leads {
			if seen = (shardclient.View{}); holdsCopies {
				_ = t.sweep(ctx, lender) // the next one makes up for it
			}
			pause.For(ctx, followerSweepEvery-sweepEvery)
			continue
		}
		lookDue := time.Since(looked) > lookEvery
		if !holdsCopies && !unfinished && !lookDue {
			continue
		}
		unfinished = t.sweep(ctx, lender) != nil
		now := lender.View() // a lone replica that begins again empty may lead in the same term
		if lookDue || now.Term != seen.Term || now.Leader != seen.Leader || now.Index < seen.Index {
			looked = time.Now()
			t.wantAudit()
		}
		seen = now
	}
}

// sweep ends the copies that the lender lists, and has it forget them.
func (t *tender) sweep(ctx context.Context, lender client) error {
	for {
		ended, err := t.listEnded(ctx, lender)
		if len(ended) == 0 {
			return err
		}
		if err := t.end(ctx, ended); err != nil {
			return err
		}
		forgotten := make(chan error, 1)
		go func() {
			_, err := lender.write(ctx, shardapi.OpLeaseForget, ended...)
			forgotten <- err
		}()
		select {
		case err = <-forgotten:
		case <-time.After(leaderPatience):
			err = context.DeadlineExceeded // the next sweep does not wait for it
		}
		if err != nil || len(ended) < shardapi.MaxEndedCopies {
			return err
		}
	}
}

// listEnded asks the followers if the lender's leader is slow. An ended lease stays ended, so a stale list does no harm.
func (t *tender) listEnded(ctx context.Context, lender client) ([]shardapi.LeaseCopy, error) {
	list := shardclient.Read{Op: shardapi.OpEndedLeases, Body: []byte(t.Shard.Name)}
	brief, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	if ended, err := lender.copies(brief, list); err == nil {
		return ended, nil
	}
	list.Bulk, list.MinRevision = true, 1
	for range lender.followers - 1 { // they take turns, and one may be cut off from its leader too
		if ended, err := lender.copies(ctx, list); err != nil || len(ended) > 0 {
			return ended, err
		}
	}
	return lender.copies(ctx, list)
}

func (t *tender) end(ctx context.Context, copies []shardapi.LeaseCopy) error {
	for len(copies) > 0 {
		reply, err := t.holder.write(ctx, shardapi.OpLeaseEndCopy, copies...)
		if err != nil {
			return err
		}
		r := codec.NewReader(reply.Body)
		if copies = copies[min(r.Int(), int64(len(copies))):]; r.Err() != nil {
			return r.Err()
		}
	}
	return nil
}

// A client reaches one shard.
type client struct {
	*shardclient.Client
	followers int
}

func connect(o Options, s *topology.Shard) client {
	return client{shardclient.New(shardclient.Options{
		Cluster: o.Cluster, Shard: s, Trust: o.Trust, Log: o.Log.With("shard", s.Name),
		RestAfter: restAfter, Keyless: true,
	}), len(s.Replicas) - 1}
}

func (c client) write(ctx context.Context, op shardapi.Op, copies ...shardapi.LeaseCopy) (shardapi.Reply, error) {
	body := shardapi.AppendLeaseCopies(nil, copies...)
	reply := c.Do(ctx, op, body, admission.Ticket{Level: admission.System, Cost: admission.Cost(len(body))})
	return reply, errorOf(op, reply)
}

func (c client) copies(ctx context.Context, q shardclient.Read) ([]shardapi.LeaseCopy, error) {
	reply := c.Read(ctx, q)
	if err := errorOf(q.Op, reply); err != nil {
		return nil, err
	}
	return shardapi.ParseLeaseCopies(reply.Body)
}

func errorOf(op shardapi.Op, reply shardapi.Reply) error {
	if reply.Code != shardapi.OK {
		return fmt.Errorf("operation %d failed with code %d", op, reply.Code)
	}
	return nil
}
