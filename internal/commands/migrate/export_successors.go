package migrate

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"

	"example.com/keyspace.git/internal/commands/livecopy"
	"example.com/keyspace.git/internal/router/leaseparts"
	"example.com/keyspace.git/internal/wire/shardapi"
)

// etcd renews any lease that it has, so an unrenewable one must not get there. Nor may its keys go early, since their clients were promised a TTL.
// They get a successor: a lease with the same TTL, and an ID that no client has.

// successorOf is the same in each run, so that a repeated one finds its keys in place.
func successorOf(id int64) int64 {
	return 1 + int64(xxhash.Sum64String(strconv.FormatInt(id, 16))%math.MaxInt64)
}

func (s *shardSide) mayHaveLostWrites(ctx context.Context) (bool, error) {
	highest, err := s.highestRevision(ctx)
	return shardapi.MayHaveLostWrites(highest), err
}

// nameSuccessors puts one in the place of each unrenewable lease. A shard with a part gets one too, since the home may have lost the lease.
// A remnant gets none, in any shard, so its keys are left out as any remnant's are.
func (s *shardSide) nameSuccessors(ctx context.Context, owned ownedLeases, remnants []leaseparts.Remnant) error {
	if needed, err := s.mayHaveLostWrites(ctx); err != nil || !needed {
		return err
	}
	stores := s.stores()
	census, err := livecopy.TakeCensus(ctx, stores...)
	if err != nil {
		return err
	}
	return all(s.all, func(holder *shard) error {
		timed, err := holder.TimedLeases(ctx)
		if err != nil {
			return err
		}
		dropRemnants(timed, owned[holder], holder.Name, remnants)
		var mu sync.Mutex
		succeed := func(l shardapi.OwnLease) {
			mu.Lock()
			defer mu.Unlock()
			delete(owned[holder], l.ID)
			l.Loaded = true // several shards' are one lease
			owned[holder][successorOf(l.ID)] = l
		}
		var unknown []shardapi.OwnLease
		for id, l := range timed {
			if unrenewable, known := census.Unrenewable(holder.Name, id); unrenewable {
				succeed(l)
			} else if !known {
				unknown = append(unknown, l)
			}
		}
		return each(ctx, unknown, func(ctx context.Context, l shardapi.OwnLease) error {
			unrenewable, err := holder.HasUnrenewable(ctx, l.ID, stores...)
			if unrenewable {
				succeed(l)
			}
			return err
		})
	})
}

// dropRemnants takes out of a shard's leases and parts those that are remnants, or parts of one. own are its leases alone.
func dropRemnants(timed, own map[int64]shardapi.OwnLease, shard string, remnants []leaseparts.Remnant) {
	for _, r := range remnants {
		_, listed := r.PartIn(shard)
		if _, isAnother := own[r.ID]; r.Shard == shard || listed && !isAnother {
			delete(timed, r.ID)
		}
	}
}

// idInEtcd returns the lease that a key is to have, given the shards that may time its own. It reports false if that has ended.
func (owned ownedLeases) idInEtcd(timers []*shard, id int64) (int64, bool) {
	if id == 0 {
		return 0, true
	}
	for _, timer := range timers {
		for _, candidate := range [...]int64{id, successorOf(id)} {
			if _, ok := owned[timer][candidate]; ok {
				return candidate, true
			}
		}
	}
	return 0, false
}

// successors are those that a live export has given to keys.
type successors struct {
	mayBeNeeded bool
	given       sync.Map // has a livecopy.LeaseUse with the ID of each
}

func (s *successors) uses() (uses []livecopy.LeaseUse) {
	for use := range s.given.Range {
		uses = append(uses, use.(livecopy.LeaseUse))
	}
	return uses
}

// holdSuccessor returns a livecopy.StandInError if the lease is unrenewable.
func (m *exporter) holdSuccessor(ctx context.Context, use livecopy.LeaseUse) error {
	if !m.successors.mayBeNeeded {
		return nil
	}
	holder := use.From.(*shard)
	held, err := holder.LeaseFacts(ctx, use.ID)
	if err != nil {
		return err
	}
	if held.Kind == shardapi.UntimedPart {
		return fmt.Errorf("%v has yet to learn the TTL of the lease %x: repeat the command", holder, use.ID)
	}
	if unrenewable, err := holder.HasUnrenewable(ctx, use.ID, m.shards.stores()...); err != nil || !unrenewable {
		return err
	}
	use.ID = successorOf(use.ID)
	if _, err := m.grantOnce(ctx, etcdLease{use.To.(*etcd), use.ID}, held.TTL); err != nil {
		return err
	}
	m.successors.given.Store(use, nil)
	return livecopy.StandInError(use.ID)
}
