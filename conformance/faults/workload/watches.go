package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"

	"example.com/keyspace.git/conformance/faults/history"
	"example.com/keyspace.git/internal/wire/pause"
)

// watch records a watch of a key or prefix, by default the whole one, until it or ctx ends, and tells reached of its progress.
func (r *Run) watch(ctx context.Context, client *clientv3.Client, key string, from int64, reached func(int64), options ...clientv3.OpOption) history.Watch {
	w := history.Watch{Key: key, From: from, Opened: r.Now()}
	responses := 0
	options = append(options, clientv3.WithRev(from), clientv3.WithCreatedNotify())
	if key == "" {
		key, options = r.Prefix, append(options, clientv3.WithPrevKV())
	}
	if strings.HasSuffix(key, "/") {
		options = append(options, clientv3.WithPrefix())
	}
	for response := range client.Watch(ctx, key, options...) {
		responses++
		received := r.Now()
		if w.Compacted = response.CompactRevision; w.Compacted == 0 && response.Err() != nil && ctx.Err() == nil {
			w.Error = response.Err().Error()
		}
		if response.Created && w.From == 0 {
			w.From, w.Created = response.Header.Revision+1, received
		}
		if response.IsProgressNotify() {
			w.Events = append(w.Events, history.Event{Version: history.Version{Revision: response.Header.Revision}, Received: received})
		}
		for _, change := range response.Events {
			w.Events = append(w.Events, r.event(change, responses, received))
			reached(change.Kv.ModRevision)
		}
	}
	return w
}

func (r *Run) event(change *clientv3.Event, response int, received time.Duration) history.Event {
	e := history.Event{Version: r.version(change.Kv), Response: response, Received: received}
	if change.PrevKv != nil {
		e.Previous = r.version(change.PrevKv)
	}
	if change.Type == clientv3.EventTypeDelete {
		e.ID = 0
	}
	return e
}

// watchWhole watches through one router for the whole run.
func (r *Run) watchWhole(router int) {
	watchFrom := func(revision int64) history.Watch {
		return r.watch(r.ended, r.pinned[router], "", revision, r.reached[router].Store, clientv3.WithProgressNotify())
	}
	w := watchFrom(r.first)
	if w.Compacted != 0 && r.LeftBehind != nil {
		missed, err := r.LeftBehind(r.ended, r.Prefix, max(r.first, r.reached[router].Load()+1), w.Compacted)
		for _, change := range missed {
			w.Events = append(w.Events, r.event(change, 0, r.Now()))
		}
		w.Events = append(w.Events, r.lostInCutover(w)...)
		rest := watchFrom(w.Compacted + 1)
		if w.Events, w.Compacted, w.Error = append(w.Events, rest.Events...), rest.Compacted, rest.Error; err != nil {
			w.Error = err.Error()
		}
	}
	w.Whole = true
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Watches[router] = w
}

// lostInCutover lists again, as a watcher must after a split, and returns a deletion for each key that has gone.
// A lease that ends behind the fence may delete its keys before the new shard opens. The checker allows that of no other key.
func (r *Run) lostInCutover(w history.Watch) (deletions []history.Event) {
	latest := map[string]history.Version{}
	for _, e := range w.Events {
		latest[e.Key] = e.Version
	}
	list := &listing{Op: history.Op{Key: r.Prefix, Revision: w.Compacted}, run: r, client: r.any}
	for list.inPages(r.ended, 0) != nil && pause.For(r.ended, 100*time.Millisecond) {
	}
	for _, v := range list.Saw {
		delete(latest, v.Key)
	}
	for _, key := range slices.Sorted(maps.Keys(latest)) {
		if latest[key].ID != 0 {
			deletions = append(deletions, history.Event{Version: history.Version{Key: key, Revision: w.Compacted - 1}, Previous: latest[key], Received: r.Now()})
		}
	}
	return deletions
}

// roam opens short watches on one router after another, and asks each for its
// progress. Most resume the last; others begin at the present, or in the past, which may have been compacted.
func (r *Run) roam(dice *rand.Rand) {
	for next := r.first; pause.For(r.stopping, 100*time.Millisecond); {
		from := next
		switch dice.IntN(5) {
		case 0:
			from = 0
		case 1:
			from = max(r.first, next-dice.Int64N(int64(5*r.Renewals)))
		}
		client, life := r.pinned[dice.IntN(len(r.pinned))], time.Duration(100+dice.IntN(400))*time.Millisecond
		// The metadata gives the watch a stream of its own, so that it gets no answer to an earlier watch's request.
		ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(r.ended, "opened", strconv.Itoa(int(r.Now()))), life)
		if from == 0 { // clientv3 would resume it one revision early, were the connection lost before its first event
			r.actors.Go(func() {
				client.ActiveConnection().WaitForStateChange(ctx, connectivity.Ready)
				cancel()
			})
		}
		asked := r.Now() + life/2
		asking := time.AfterFunc(life/2, func() { _ = client.RequestProgress(ctx) }) // the router may be down
		w := r.watch(ctx, client, "", from, func(revision int64) { next = revision + 1 })
		asking.Stop()
		cancel()
		w.Asked, next = asked, max(next, w.Compacted)
		r.mu.Lock()
		r.record.Watches = append(r.record.Watches, w)
		r.mu.Unlock()
	}
}

// watchNarrowly watches one key or a small prefix for a while, from the recent past. Its progress shows that it has missed nothing.
func (r *Run) watchNarrowly(n int) {
	key := []string{r.contended(), fmt.Sprint(r.contended(), n%contendedKeys), fmt.Sprint(r.Prefix, "cleared/", int(r.Now()/(250*time.Millisecond))+1, "/"), fmt.Sprint(r.Prefix, "nodes/", n)}[n%4]
	client := r.narrow[n/4%len(r.narrow)]
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(r.ended, "narrow", strconv.Itoa(n)), 2*time.Second)
	defer cancel()
	asked := r.Now() + time.Second
	defer time.AfterFunc(time.Second, func() { _ = client.RequestProgress(ctx) }).Stop() // the router may be down
	w := r.watch(ctx, client, key, max(r.first, r.slowestWatch()-int64(n%7*100)), func(int64) {})
	w.Asked = asked
	r.mu.Lock()
	defer r.mu.Unlock()
	r.record.Watches = append(r.record.Watches, w)
}

// compact stays behind the whole watches, which therefore must never be told that they are compacted.
func (r *Run) compact(int) {
	revision := r.slowestWatch() - int64(r.Renewals)
	if revision <= r.first {
		return
	}
	call, err := r.call(r.ended, timeout, func(ctx context.Context) error {
		_, err := r.any.Compact(ctx, revision)
		return err
	})
	if err == nil {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.record.Compactions = append(r.record.Compactions, history.Compaction{Revision: revision, Returned: call.Returned})
	}
}
