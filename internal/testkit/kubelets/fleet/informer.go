package fleet

import (
	"context"
	"sync"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"

	"example.com/keyspace.git/internal/testkit/drill/record"
)

// FirstLists counts the lists that nodes' new watches have asked for. Any list after the first that succeeded is one of record.Relists.
// A watch that asks for initial events counts as a list.
const FirstLists = "first lists"

// An informer is one of a node's watches. client-go's own reflector keeps it open, so it backs off and lists again as a real node's does.
// The informer counts what that costs.
type informer struct {
	mirror
	client  rest.Interface
	streams bool // it begins with sendInitialEvents, as clients do from 1.35 on
	// shortestWatch is how long it asks a watch to last at least. 0 means client-go's default.
	shortestWatch time.Duration
	synced        chan struct{} // closed after the first list
	stop          context.CancelFunc
	attempt       attempt
	audited       watchAudit

	state struct {
		sync.Mutex
		closedAt time.Time // zero while it has a watch, and all the objects from before that
		brokenAt time.Time // if its last watch broke, and it has no new one yet
	}
}

// start runs the informer in the background, until ctx ends or stop is called.
func (i *informer) start(ctx context.Context) {
	ctx, i.stop = context.WithCancel(i.attempt.follow(ctx))
	i.synced, i.state.closedAt = make(chan struct{}), time.Now()
	closeSynced := sync.OnceFunc(func() { close(i.synced) })
	i.replaced = func() {
		closeSynced()
		if i.streams {
			i.noteOpen()
		}
	}
	source := &cache.ListWatch{ListWithContextFunc: i.list, WatchFuncWithContext: i.watch}
	reflector := cache.NewReflectorWithOptions(listerWatcher{source, i.streams}, watched[i.resource].example, &i.mirror,
		cache.ReflectorOptions{Name: i.resource, MinWatchTimeout: i.shortestWatch})
	go func() {
		reflector.RunWithContext(ctx)
		i.endBreak(record.Unsent, "the node needs the watch no more")
	}()
}

type listerWatcher struct {
	*cache.ListWatch
	streams bool
}

// IsWatchListSemanticsUnSupported is how a reflector learns that it must list.
func (l listerWatcher) IsWatchListSemanticsUnSupported() bool { return !l.streams }

func (i *informer) list(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
	if o.Continue == "" {
		i.countList()
	}
	return i.request(i.client, o).Do(ctx).Get()
}

func (i *informer) countList() {
	if i.hasListed() {
		i.notes.count(record.Relists)
	} else {
		i.notes.count(FirstLists)
	}
}

func (i *informer) hasListed() bool {
	select {
	case <-i.synced:
		return true
	default:
		return false
	}
}

func (i *informer) watch(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
	if o.SendInitialEvents != nil {
		i.countList()
	}
	o.Watch = true
	timeout := time.Duration(*o.TimeoutSeconds) * time.Second
	due := time.Now().Add(timeout)
	stream, err := i.request(i.client, o).Timeout(timeout).Watch(ctx)
	if _, answered := stream.(*watch.StreamWatcher); !answered { // client-go makes an empty watch of a connection that failed
		return stream, err
	}
	if o.SendInitialEvents == nil {
		i.noteOpen()
	}
	return stoppedWatch{stream, func() { i.noteEnd(ctx.Err() == nil && time.Now().Before(due)) }}, nil
}

// A stoppedWatch tells when its reflector is done with it.
type stoppedWatch struct {
	watch.Interface
	stopped func()
}

func (w stoppedWatch) Stop() {
	w.Interface.Stop()
	w.stopped()
}

func (i *informer) noteOpen() {
	i.endBreak(record.Stored, "")
	i.state.Lock()
	defer i.state.Unlock()
	i.state.closedAt = time.Time{}
}

func (i *informer) noteEnd(broken bool) {
	i.state.Lock()
	defer i.state.Unlock()
	if !i.state.closedAt.IsZero() {
		return
	}
	if i.state.closedAt = time.Now(); broken {
		i.state.brokenAt = time.Now()
		i.notes.count(record.WatchBreaks)
		i.notes.offer(record.Resumes, i.state.brokenAt)
	}
}

func (i *informer) endBreak(outcome record.Outcome, why string) {
	i.state.Lock()
	defer i.state.Unlock()
	if !i.state.brokenAt.IsZero() {
		i.notes.finish(record.Resumes, i.state.brokenAt, outcome, why)
	}
	i.state.brokenAt = time.Time{}
}

// closedSince returns the zero time while the watch is open.
func (i *informer) closedSince() time.Time {
	i.state.Lock()
	defer i.state.Unlock()
	return i.state.closedAt
}

// awaitSync reports false if ctx ends before the first list.
func (i *informer) awaitSync(ctx context.Context) bool {
	select {
	case <-i.synced:
		return true
	case <-ctx.Done():
		return false
	}
}
