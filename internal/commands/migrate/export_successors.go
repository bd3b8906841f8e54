package migrate

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"

	"example.com/keyspace.git/internal/commands/livecopy"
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
func (s *shardSide) nameSuccessors(ctx context.Context, owned ownedLeases) error {
	if needed, err := s.mayHaveLostWrites(ctx); err != nil || !needed {
		return err
	}
	stores := s.stores()
	return all(s.all, func(holder *shard) error {
		timed, err := holder.TimedLeases(ctx)
		if err != nil {
			return err
		}
		var mu sync.Mutex
		return each(ctx, slices.Collect(maps.Values(timed)), func(ctx context.Context, l shardapi.OwnLease) error {
			unrenewable, err := holder.HasUnrenewable(ctx, l.ID, stores...)
			if unrenewable {
				mu.Lock()
				defer mu.Unlock()
				delete(owned[holder], l.ID)
				l.ID, l.Loaded = successorOf(l.ID), true // several shards' are one lease
				owned[holder][l.ID] = l
			}
			return err
		})
	})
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
