package actor

import (
	"cmp"
	"context"
	"sync"
	"time"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/etcdwire"
)

// serveReads has the followers take turns at consistent reads until their end, and waits for the last.
func (a *Followers) serveReads(ctx context.Context) {
	flow, turn := a.env.Recorder.Flow(record.ConsistentReads), 0
	key := []byte(a.env.Plan.Root + "/" + string(cmp.Or(a.Resource, plan.Pods)))
	var reads sync.WaitGroup
	defer reads.Wait()
	a.env.Pace(ctx, Steady(time.Since(a.env.Start), a.To, a.ReadRate), flow, func(due time.Time) {
		f := a.followers[turn%a.Count]
		turn++
		reads.Go(func() {
			outcome, why := f.readConsistently(key)
			flow.Finish(due, outcome, why)
		})
	})
}

// readConsistently does what kube-apiserver does for a consistent list from its cache: it
// reads the resource's bare prefix for the store's revision, and waits for its watch to reach that.
func (f *follower) readConsistently(key []byte) (record.Outcome, string) {
	if !f.begun {
		return record.Unsent, "there was no watch"
	}
	before, answered := f.watch.Reached(), make(chan client.Answer, 1)
	f.watch.Pool.Get(key, 0, plan.WriteTimeout+f.env.slack, func(a client.Answer, _ etcdwire.KeyValue) { answered <- a })
	a := <-answered
	switch {
	case a.Outcome != record.Stored:
		return a.Outcome, a.Why
	case a.Malformed || a.Revision < before:
		f.env.Recorder.Wrong("%s: the answer to a get of %s is malformed, or is at revision %d after a watch had reached %d", f.Flow, key, a.Revision, before)
		return record.Unknown, "the get was answered wrongly"
	case !f.watch.Await(a.Revision, cacheWait):
		return record.Unknown, "the watch did not catch up"
	}
	return record.Stored, ""
}
