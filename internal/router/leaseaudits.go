package router

import (
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/keyspace.git/internal/router/leaseaudit"
	"example.com/keyspace.git/internal/router/session"
	"example.com/keyspace.git/internal/wire/codec"
	"example.com/keyspace.git/internal/wire/etcdwire"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// This is a router's side of the rule at shardapi.AuditsField.

// holders returns the names of the shards in which clients may have used the leases of s.
func (s *shard) holders() []string { return s.router.cluster.Latest().Borrowers(s.Name) }

// needingAudits makes a request fail unless the named shards have been audited.
func needingAudits(request []byte, holders ...string) []byte {
	var names []byte
	for _, name := range holders {
		names = codec.AppendBytes(names, name)
	}
	return etcdwire.AppendBytes(request, shardapi.AuditsField, names)
}

// awaitAudits returns once the named shards have been audited since the epoch of s began. Calls share each audit.
func (s *shard) awaitAudits(ctx context.Context, holders ...string) error {
	ctx, cancel := context.WithTimeout(ctx, session.MaxWait)
	defer cancel()
	var waiting errgroup.Group
	for _, name := range holders {
		due := func() bool {
			reply := s.readLatest(ctx, shardapi.OpAuditDue, []byte(name))
			return reply.Code != shardapi.OK || len(reply.Body) > 0
		}
		waiting.Go(func() error {
			// An audit that is under way may be for an earlier epoch, or have met a shard that is back by now.
			for audits := 0; due(); audits++ {
				if audits == 2 || ctx.Err() != nil {
					return outcome{code: shardapi.NoLeader}
				}
				select {
				case <-s.router.audits.DoChan(s.Name+"/"+name, func() (any, error) { return s.audit(name), nil }):
				case <-ctx.Done():
				}
			}
			return nil
		})
	}
	return waiting.Wait()
}

// audit goes on when its callers have left, so that a long one ends too. Each step times out by itself.
func (s *shard) audit(name string) bool {
	reach := func(name string) leaseaudit.Shard { return s.router.reach(name).client }
	return leaseaudit.RunFor(context.Background(), s.router.cluster.Latest(), s.Name, name, reach)
}
