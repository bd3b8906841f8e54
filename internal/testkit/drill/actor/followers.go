package actor

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"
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

// A Connection says how a follower reaches the store. One of its own is opened before the run.
type Connection int

// The ways to connect.
const (
	Shared  Connection = iota // on the process's connections
	Idle                      // on its own, which costs nothing while idle and is not replaced
	Lasting                   // on its own to each endpoint, which are replaced if they break
)

// Followers all begin to watch a resource at one moment. They write nothing, so they
// may be in any process. Each checks that every event follows on from the last
// for its key, and at the end that it has all that the store had by its revision.
//
// Their flow's write latency is the time to list and create the watch.
type Followers struct {
	Flow     string
	ListFlow string        // unless it is empty, also gets that time, for a Flow that others share
	Resource plan.Resource // pods, unless it is set
	Count    int
	Prefix   func(i int) string

	From, To time.Duration // since the start of the run
	List     bool          // read every object first, as an informer does
	// StallUntil is the time since the start before which they read nothing from their streams.
	StallUntil time.Duration
	Busy       bool // as for client.Watch
	Connection Connection
	// ReadRate is the consistent reads that they serve in a second between them, as an apiserver does from its cache.
	ReadRate float64

	env       *Env
	followers []*follower
}

type follower struct {
	*Followers
	watch client.Watch
	flow  *record.Flow
	begun bool

	mu      sync.Mutex
	listed  int64              // the revision of its list
	keys    int64              // under its prefix, by its own reckoning
	changed map[uint64]version // of each key that has changed since, by its hash
	last    int64              // the revision of its last event
	stopped bool               // it takes no event after last
}

// A version is a key as a watch last saw it. It is zero for a deleted one.
type version struct{ revision, number int64 }

var keySeed = maphash.MakeSeed()

// Prepare implements Actor.
func (a *Followers) Prepare(ctx context.Context, env *Env) error {
	a.env, a.followers = env, make([]*follower, a.Count)
	resource := cmp.Or(a.Resource, plan.Pods)
	shared, err := env.Pool(ctx, resource)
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
		f.watch.NoPrev, f.watch.Prompt = env.Plan.Calls == plan.Kubernetes138, a.StallUntil == 0
		endpoints := env.Plan.Endpoints[resource]
		switch first := i % len(endpoints); a.Connection {
		case Idle:
			f.watch.Pool, err = client.DialOnce(ctx, endpoints[first], config)
		case Lasting:
			f.watch.Pool, err = env.dial(ctx, slices.Concat(endpoints[first:], endpoints[:first]), 1)
		case Shared:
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
	if a.ReadRate > 0 {
		a.serveReads(ctx)
	}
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
	due, flows := f.env.Start.Add(f.From), []*record.Flow{f.flow}
	if f.ListFlow != "" {
		flows = append(flows, f.env.Recorder.Flow(f.ListFlow))
	}
	for _, flow := range flows {
		flow.Offer(1, time.Since(due))
	}
	err := f.watch.Start(ctx)
	for err != nil && time.Since(due) < startLimit && pause.For(ctx, createPause) {
		f.env.Recorder.Count(ListsBegunAgain, 1)
		err = f.watch.Start(ctx)
	}
	f.begun = err == nil
	for _, flow := range flows {
		if f.begun {
			flow.Finish(due, record.Stored, "")
		} else {
			flow.Finish(due, record.Unknown, "could not list and watch")
		}
	}
}

func (f *follower) count(ctx context.Context) (*pb.RangeResponse, error) {
	return f.watch.Pool.Range(ctx, &pb.RangeRequest{Key: []byte(f.watch.Prefix), RangeEnd: client.PrefixEnd(f.watch.Prefix), CountOnly: true})
}

func (f *follower) list(ctx context.Context) (revision int64, err error) {
	var keys int64
	if f.List {
		revision, keys, err = listChecked(ctx, f.env, f.watch.Pool, f.watch.Prefix)
	} else {
		var counted *pb.RangeResponse
		counted, err = f.count(ctx)
		revision, keys = counted.GetHeader().GetRevision(), counted.GetCount()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if err == nil && !f.stopped {
		f.listed, f.last, f.keys, f.changed = revision, revision, keys, map[uint64]version{}
	}
	return revision, err
}

// listChecked reads and checks every object with a prefix.
func listChecked(ctx context.Context, env *Env, pool *client.Pool, prefix string) (revision, keys int64, err error) {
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
	if f.StallUntil > 0 {
		time.Sleep(time.Until(f.env.Start.Add(f.StallUntil)))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.stopped && c.KV.Mod > f.last {
		return
	}
	key := maphash.Bytes(keySeed, c.KV.Key)
	if !f.followsOn(key, c) {
		f.env.Recorder.Wrong("%s: revision %d of %q follows one that the watch never saw", f.Flow, c.KV.Mod, c.KV.Key)
	}
	if f.last = c.KV.Mod; c.Deleted {
		f.changed[key] = version{}
		f.keys--
		return
	}
	if f.changed[key] = (version{c.KV.Mod, c.KV.Version}); c.KV.Version == 1 {
		f.keys++
	}
	if stamp, ok := objects.Verify(c.KV.Key, c.KV.Value); !ok {
		f.env.Recorder.Wrong("%s: %q has a value that was never written to it", f.Flow, c.KV.Key)
	} else if stamp.Due != 0 {
		f.flow.Deliver(time.Duration(c.Arrived.UnixNano() - stamp.Due))
	}
}

func (f *follower) followsOn(key uint64, c *client.Change) bool {
	switch before, seen := f.changed[key]; {
	case f.watch.NoPrev && c.Deleted:
		return !seen || before.revision != 0
	case f.watch.NoPrev:
		return !seen || c.KV.Version == before.number+1
	case seen:
		return c.Prev.Mod == before.revision
	default:
		return c.Prev.Mod <= f.listed
	}
}

func (f *follower) reach(ctx context.Context, revision int64, deadline time.Time) bool {
	for !f.watch.Await(revision, time.Second) {
		if time.Now().After(deadline) || ctx.Err() != nil {
			f.env.Recorder.Count(record.Undelivered, 1)
			return false
		}
	}
	return true
}

// finish waits for the watch to reach a revision, and compares what it has seen with the store.
func (f *follower) finish(ctx context.Context, revision int64, deadline time.Time) {
	if !f.reach(ctx, revision, deadline) {
		return
	}
	f.mu.Lock()
	revision = max(f.last, f.watch.Reached())
	f.stopped, f.last = true, revision
	f.mu.Unlock()
	if !f.reach(ctx, revision, deadline) { // another drill may be deleting many keys in that revision
		return
	}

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
		if f.changed[maphash.Bytes(keySeed, kv.Key)].revision != kv.ModRevision {
			f.env.Recorder.Wrong("%s: a watch passed over revision %d of %q", f.Flow, kv.ModRevision, kv.Key)
		}
	}
}
