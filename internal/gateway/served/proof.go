package served

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"example.com/keyspace.git/internal/gateway/upstream"
	"example.com/keyspace.git/internal/wire/pause"
)

// An apiserver that is ready may have a cache that is minutes behind the store. Its watches then stay open, and bring nothing.
// But it holds a consistent read until its cache has caught up, or for 3 s. So one that ends within askTimeout proves the feed's source current.
const (
	proofEvery = 10 * time.Second
	// A feed avoids an apiserver for this long after that has failed a proof.
	avoidFor = 2 * time.Minute
	// A feed that has had no proof for this long ends its watches. Other gateways have the same apiservers, and those are likely overloaded,
	// so a shorter time would only add millions of reopenings to their work.
	longestDoubt = 5 * time.Minute
)

var errUnproven = errors.New("the apiserver has not shown that its cache is current")

// prove returns why a round that began at a version must end. It goes on after a failure if there is no other apiserver to try.
// The read also brings a quiet cache to the store's version, which the round's bookmark then has.
func (f *Feed) prove(ctx context.Context, server *upstream.Server, from uint64, alone bool) error {
	for {
		asked, every := time.Now(), proofEvery
		current, err := f.storeVersion(ctx, server)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil:
			f.doubtedSince.CompareAndSwap(nil, &asked)
			every = lately
		case current < from:
			return errWentBack
		default:
			f.doubtedSince.Store(nil)
		}
		if !pause.For(ctx, every-time.Since(asked)) {
			return nil
		}
		if err != nil && !alone {
			return errUnproven
		}
	}
}

// doubtedTooLong reports that once in each longestDoubt.
func (f *Feed) doubtedTooLong() bool {
	since := f.doubtedSince.Load()
	return since != nil && time.Since(*since) > longestDoubt && f.doubtedSince.CompareAndSwap(since, new(time.Now()))
}

// failedProofs has when each apiserver last failed one.
type failedProofs map[*upstream.Server]time.Time

// choose returns any apiserver that has not failed lately, or else the one that did so longest ago.
func (failed failedProofs) choose(servers []*upstream.Server) (best *upstream.Server) {
	for _, i := range rand.Perm(len(servers)) {
		if time.Since(failed[servers[i]]) > avoidFor {
			return servers[i]
		}
		if best == nil || failed[servers[i]].Before(failed[best]) {
			best = servers[i]
		}
	}
	return best
}
