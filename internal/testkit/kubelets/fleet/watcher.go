package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// rewatchAfter is a reflector's first pause, which it stretches at random up to twice as long.
const rewatchAfter = 800 * time.Millisecond

// A watcher keeps one of the administrator's watches open, as an informer does, and holds no objects.
type watcher struct {
	start func(context.Context, metav1.ListOptions) (watch.Interface, error)
	// list reads the objects that exist, and returns their version. Without it the watch begins with those. They come
	// in no order of versions, so that a watch which broke among them could not be resumed: only one of a single object, or of none, may do that.
	list func(context.Context) (version string, err error)
	see  func(metav1.Object)

	stream  watch.Interface
	version string // to resume from
}

// keepWatching opens the watches, and keeps them open in the background until ctx ends.
func keepWatching(ctx context.Context, count func(name string), watches ...*watcher) error {
	for _, w := range watches {
		if err := w.open(ctx); err != nil {
			return fmt.Errorf("open a watch: %w", err)
		}
		go w.follow(ctx, count)
	}
	return nil
}

func (w *watcher) open(ctx context.Context) (err error) {
	if w.version == "" && w.list != nil {
		if w.version, err = w.list(ctx); err != nil {
			return err
		}
	}
	w.stream, err = w.start(ctx, metav1.ListOptions{ResourceVersion: w.version, AllowWatchBookmarks: true})
	return err
}

// follow reads the open watch, and resumes it whenever it breaks, until ctx ends. Like a reflector, it pauses only after a failure,
// or a short watch that brought nothing. An apiserver ends a watch that is a hundred changes behind, and a pause would leave it further behind each time.
func (w *watcher) follow(ctx context.Context, count func(name string)) {
	for ctx.Err() == nil {
		from, began := w.version, time.Now()
		err := w.read()
		if apierrors.IsResourceExpired(err) {
			count(record.Relists)
			w.version = ""
		}
		sound := err == nil && (w.version != from || time.Since(began) >= time.Second)
		for open := sound && w.open(ctx) == nil; !open; open = w.open(ctx) == nil {
			if !pause.For(ctx, rewatchAfter+rand.N(rewatchAfter)) {
				return
			}
		}
		count(record.WatchBreaks)
	}
}

func (w *watcher) read() error {
	defer w.stream.Stop()
	for change := range w.stream.ResultChan() {
		object, ok := change.Object.(metav1.Object)
		if !ok {
			return apierrors.FromObject(change.Object)
		}
		if w.version = object.GetResourceVersion(); change.Type != watch.Bookmark {
			w.see(object)
		}
	}
	return nil
}
