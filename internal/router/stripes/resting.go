package stripes

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"example.com/keyspace.git/internal/wire/shardapi"
	"example.com/keyspace.git/internal/wire/shardclient"
)

const (
	// A tail that has answered goes on reading for this long, for a request that continues it.
	tailRest    = time.Second
	mostResting = 6 // of catch-up reads: a hub has two rounds and four chases
)

// restingTails are those that have answered lately, oldest first.
type restingTails struct {
	mu    sync.Mutex
	tails []*tail
}

// take returns the tail that a request continues, or nil. A feed that continues none ends its
// last tail, since a replica pushes changes for only one request on a connection.
func (r *restingTails) take(request shardapi.ChangesRequest, q shardclient.Read) *tail {
	r.mu.Lock()
	defer r.mu.Unlock()
	i := slices.IndexFunc(r.tails, func(t *tail) bool { return t.bulk == q.Bulk && t.holds == (q.Fed != nil) && t.continuedBy(request) })
	if i < 0 {
		last := slices.IndexFunc(r.tails, func(t *tail) bool { return !t.bulk })
		if last >= 0 && !q.Bulk {
			r.dropLocked(r.tails[last])
		}
		return nil
	}
	t := r.tails[i]
	if r.tails = slices.Delete(r.tails, i, i+1); !t.expiry.Stop() {
		return nil
	}
	return t
}

func (r *restingTails) put(t *tail) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t.expiry = time.AfterFunc(tailRest, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.dropLocked(t)
	})
	alike := slices.DeleteFunc(slices.Clone(r.tails), func(other *tail) bool { return other.bulk != t.bulk })
	if len(alike) >= mostResting || len(alike) > 0 && !t.bulk { // a router has one feed, so it needs one such tail
		r.dropLocked(alike[0])
	}
	r.tails = append(r.tails, t)
}

func (r *restingTails) dropLocked(t *tail) {
	r.tails = slices.DeleteFunc(r.tails, func(other *tail) bool { return other == t })
	t.stop()
}

func (t *tail) continuedBy(r shardapi.ChangesRequest) bool {
	return r.From == t.request.From && r.PrevKV == t.request.PrevKV && slices.EqualFunc(r.Ranges, t.request.Ranges, func(a, b shardapi.KeyRange) bool {
		return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End)
	})
}
