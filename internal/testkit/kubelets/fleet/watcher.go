package fleet

import (
	"context"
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

// A watcher keeps one watch open, as an informer does. It begins with the objects that exist.
type watcher struct {
	start    func(context.Context, metav1.ListOptions) (watch.Interface, error)
	selector string
	see      func(metav1.Object)
	once     bool // it must see no change twice, so it ends where another would list again

	stream  watch.Interface
	version string // to resume from
}

func (w *watcher) open(ctx context.Context) (err error) {
	w.stream, err = w.start(ctx, metav1.ListOptions{FieldSelector: w.selector, ResourceVersion: w.version, AllowWatchBookmarks: true})
	return err
}

// follow reads the open watch, and resumes it whenever it breaks, until ctx ends.
func (w *watcher) follow(ctx context.Context, recorder *record.Recorder) {
	for {
		if err := w.read(); apierrors.IsResourceExpired(err) {
			recorder.Count(record.Relists, 1)
			if w.version = ""; w.once {
				return
			}
		}
		for open := false; !open; open = w.open(ctx) == nil {
			if !pause.For(ctx, rewatchAfter+rand.N(rewatchAfter)) {
				return
			}
		}
		recorder.Count(record.WatchBreaks, 1)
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
