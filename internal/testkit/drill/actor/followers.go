package actor

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/keyspace.git/internal/testkit/drill/client"
	"example.com/keyspace.git/internal/testkit/drill/objects"
	"example.com/keyspace.git/internal/testkit/drill/plan"
	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// What Followers count.
const (
	ListedBytes     = "bytes listed"
	ListsBegunAgain = "lists begun again"
)

const (
	dialsAtOnce  = 128
	checksAtOnce = 32
	// startLimit is how long followers keep trying to list and watch.
	startLimit = 180 * time.Second
)

// Followers all begin to watch pods at one moment. They write nothing, so they
// may be in any process. Each checks that every event follows on from the last
// for its key, and at the end that it has all that the store had by its revision.
//
// Their flow's write latency is the time to list and create the watch.
type Followers struct {
	Flow   string
	Count  int
	Prefix func(i int) string

	From, To time.Duration // since the start of the run
	List     bool          // read every pod first, as an informer does
	// StallUntil is the time since the start before which they read nothing from their streams.
	StallUntil time.Duration
	Busy       bool // as for client.Watch
	// OwnConnections gives each a connection to itself, which is opened before the run.
	OwnConnections bool

	env       *Env
	followers []*follower
}

type follower struct {
	*Followers
	watch client.Watch
	flow  *record.Flow
	begun bool

	mu      sync.Mutex
	listed  int64            // the revision of its list
	keys    int64            // under its prefix, by its own reckoning
	changed map[string]int64 // the mod_revision, or 0, of each key that has changed since
	last    int64            // the revision of its last event
	stopped bool
}

// Prepare implements Actor.
func (a *Followers) Prepare(ctx context.Context, env *Env) error {
	a.env, a.followers = env, make([]*follower, a.Count)
	shared, err := env.Pool(ctx, plan.Pods)
	if err != nil {
		return err
	}
	config, err := env.Plan.TLS.Config()
	if err != nil {
		return err
	}
	return Each(a.Count, dialsAtOnce, func(i int) (err error) {
		f := &follower{Followers: a, flow: env.Recorder.Flow(a.Flow)}
		f.watch = client.Watch{Pool: shared, Prefix: a.Prefix(i), Recorder: env.Recorder, Busy: a.Busy, List: f.list, Handle: f.handle}
		if endpoints := env.Plan.Endpoints[plan.Pods]; a.OwnConnections {
			f.watch.Pool, err = client.DialOnce(ctx, endpoints[i%len(endpoints)], config)
		}
		a.followers[i] = f
		return err
	})
}

// Run implements Actor.
func (a *Followers) Run(ctx context.Context) {
	if a.Count == 0 || !a.env.SleepUntil(ctx, a.From) {
		return
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	_ = Each(a.Count, a.Count, func(i int) error {
		a.followers[i].begin(watching)
		return nil
	})
	a.env.SleepUntil(ctx, a.To)
	now, err := a.followers[0].count(ctx)
	if err != nil {
		a.env.Recorder.Unchecked("the followers' keys", err)
		return
	}
	deadline := time.Now().Add(catchUpLimit)
	_ = Each(a.Count, checksAtOnce, func(i int) error {
		if f := a.followers[i]; f.begun {
			f.finish(ctx, now.GetHeader().GetRevision(), deadline)
		}
		return nil
	})
}

// Settle implements Actor.
func (a *Followers) Settle(context.Context) {}

func (f *follower) begin(ctx context.Context) {
	due := f.env.Start.Add(f.From)
	f.flow.Offer(1, time.Since(due))
	err := f.watch.Start(ctx)
	for err != nil && time.Since(due) < startLimit && pause.For(ctx, createPause) {
		f.env.Recorder.Count(ListsBegunAgain, 1)
		err = f.watch.Start(ctx)
	}
	if f.begun = err == nil; f.begun {
		f.flow.Finish(due, record.Stored, "")
	} else {
		f.flow.Finish(due, record.Unknown, "could not list and watch")
	}
}

func (f *follower) count(ctx context.Context) (*pb.RangeResponse, error) {
	return f.watch.Pool.Range(ctx, &pb.RangeRequest{Key: []byte(f.watch.Prefix), RangeEnd: client.PrefixEnd(f.watch.Prefix), CountOnly: true})
}

func (f *follower) list(ctx context.Context) (revision int64, err error) {
	var keys int64
	if f.List {
		revision, keys, err = listPods(ctx, f.env, f.watch.Pool, f.watch.Prefix)
	} else {
		var counted *pb.RangeResponse
		counted, err = f.count(ctx)
		revision, keys = counted.GetHeader().GetRevision(), counted.GetCount()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && !f.stopped {
		f.listed, f.last, f.keys, f.changed = revision, revision, keys, map[string]int64{}
	}
	return revision, err
}

// listPods reads and checks every pod with a prefix.
func listPods(ctx context.Context, env *Env, pool *client.Pool, prefix string) (revision, keys int64, err error) {
	var bytes int
	revision, err = pool.List(ctx, client.Listing{Prefix: prefix, PageKeys: listPageKeys}, func(kv *mvccpb.KeyValue) {
		keys, bytes = keys+1, bytes+len(kv.Key)+len(kv.Value)
		checkListed(env, kv.Key, kv.Value)
	})
	env.Recorder.Count(ListedBytes, int64(bytes))
	if errors.Is(err, client.ErrWrongList) {
		env.Recorder.Wrong("%v", err)
	}
	return revision, keys, err
}

func checkListed(env *Env, key, value []byte) {
	if _, ok := objects.Verify(key, value); !ok {
		env.Recorder.Wrong("%q is listed with a value that was never written to it", key)
	}
}

func (f *follower) handle(c *client.Change) {
	time.Sleep(time.Until(f.env.Start.Add(f.StallUntil)))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped {
		return
	}
	if before, seen := f.changed[string(c.KV.Key)]; seen && c.Prev.Mod != before || !seen && c.Prev.Mod > f.listed {
		f.env.Recorder.Wrong("%s: revision %d of %q follows %d, which the watch never saw", f.Flow, c.KV.Mod, c.KV.Key, c.Prev.Mod)
	}
	if f.last = c.KV.Mod; c.Deleted {
		f.changed[string(c.KV.Key)] = 0
		f.keys--
		return
	}
	if f.changed[string(c.KV.Key)] = c.KV.Mod; c.KV.Version == 1 {
		f.keys++
	}
	if stamp, ok := objects.Verify(c.KV.Key, c.KV.Value); !ok {
		f.env.Recorder.Wrong("%s: %q has a value that was never written to it", f.Flow, c.KV.Key)
	} else if stamp.Due != 0 {
		f.flow.Deliver(time.Duration(c.Arrived.UnixNano() - stamp.Due))
	}
}

// finish waits for the watch to reach a revision, and compares what it has seen with the store.
func (f *follower) finish(ctx context.Context, revision int64, deadline time.Time) {
	for f.watch.Reached() < revision {
		if time.Now().After(deadline) || !pause.For(ctx, auditInterval) {
			f.env.Recorder.Count(record.Undelivered, 1)
			return
		}
	}
	f.mu.Lock()
	f.stopped, revision = true, max(f.last, f.watch.Reached())
	f.mu.Unlock()

	stored, err := f.watch.Pool.Range(ctx, &pb.RangeRequest{
		Key: []byte(f.watch.Prefix), RangeEnd: client.PrefixEnd(f.watch.Prefix),
		Revision: revision, MinModRevision: f.listed + 1, KeysOnly: true,
	})
	if err != nil {
		f.env.Recorder.Unchecked("a follower's keys", err)
		return
	}
	if stored.Count != f.keys {
		f.env.Recorder.Wrong("%s: at revision %d, %s has %d keys, but its watch makes it %d", f.Flow, revision, f.watch.Prefix, stored.Count, f.keys)
	}
	for _, kv := range stored.Kvs {
		if f.changed[string(kv.Key)] != kv.ModRevision {
			f.env.Recorder.Wrong("%s: a watch passed over revision %d of %q", f.Flow, kv.ModRevision, kv.Key)
		}
	}
}
