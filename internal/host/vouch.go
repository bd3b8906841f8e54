package host

import (
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/replica"
	"example.com/keyspace.git/internal/wire/pause"
)

// A replica first gets vouchAfter looks to be proven by its peers, which needs nobody's word.
const (
	vouchLook  = time.Second
	vouchAfter = 3
)

// keepVouching does what `keyspace vouch` would, for the machine's own replicas, while the cluster file says that
// disks are never rolled back. A replica still refuses if it has lost data, or its shard has a leader to prove it.
// It does not wait for its seal to lapse, since that wait guards only against a copy of its disk.
func (l *Local) keepVouching(ctx context.Context) {
	waited := map[string]int{} // looks in a row that found a replica recovering
	for pause.For(ctx, vouchLook) {
		if now := l.standing.Load().site; now.cluster.DisksNeverRolledBack {
			_ = l.clerk.Vouch() // or at the next look
			waited = l.vouchForWaiting(ctx, &now, waited)
		}
	}
}

// vouchForWaiting takes one look, and returns the counts for the next.
func (l *Local) vouchForWaiting(ctx context.Context, now *site, waited map[string]int) map[string]int {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	waiting := map[string]int{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, r := range now.ownReplicas() {
		asking.Go(func() {
			var status replica.Status
			if l.client.Get(ctx, r.AdminAddress, "/status", &status) != nil || status.ID != r.ID || status.Current() || status.LogClosed {
				return
			}
			if waited[r.ID] >= vouchAfter {
				_ = l.client.Post(ctx, r.AdminAddress, "/vouch?despite-seal=true", nil, nil) // it logs a success, and its status says what else it waits for
			}
			mu.Lock()
			defer mu.Unlock()
			waiting[r.ID] = waited[r.ID] + 1
		})
	}
	asking.Wait()
	return waiting
}
