package fleet

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
)

func TestAWatcherResumesAtOnceAndListsAfterAnExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		change := func(version string) watch.Event {
			return watch.Event{Type: watch.Modified, Object: &coordinationv1.Lease{ObjectMeta: metav1.ObjectMeta{ResourceVersion: version}}}
		}
		// Each watch brings one of these, and is ended.
		script := []watch.Event{change("101"), change("102"), {Type: watch.Error, Object: &apierrors.NewResourceExpired("").ErrStatus}, change("201")}
		ctx, cancel := context.WithCancel(t.Context())
		began, lists, asked := time.Now(), 0, []string{}
		w := &watcher{
			see: func(metav1.Object) {},
			list: func(context.Context) (string, error) {
				lists++
				return fmt.Sprint(100 * lists), nil
			},
			start: func(_ context.Context, o metav1.ListOptions) (watch.Interface, error) {
				changes := make(chan watch.Event, 1)
				defer close(changes)
				if asked = append(asked, fmt.Sprint(o.ResourceVersion, " ", time.Since(began) > 0)); len(asked) > len(script) {
					cancel()
				} else {
					changes <- script[len(asked)-1]
				}
				return watch.NewProxyWatcher(changes), nil
			},
		}
		if err := keepWatching(ctx, func(string) {}, w); err != nil {
			t.Fatal(err)
		}
		<-ctx.Done()
		synctest.Wait()
		if want := []string{"100 false", "101 false", "102 false", "200 true", "201 true"}; !slices.Equal(asked, want) {
			t.Errorf("the watches' versions, and whether a pause had passed, are %q, not %q", asked, want)
		}
	})
}

func TestATrailShowsGapsAndRepeats(t *testing.T) {
	var seen trail
	for _, s := range []Sighting{{Number: 2, Listed: true}, {Number: 4}, {Number: 8}} {
		if !seen.add(s) {
			t.Errorf("%v is taken for out of order", s)
		}
	}
	if seen.add(Sighting{Number: 8}) || seen.add(Sighting{Number: 6}) || seen.add(Sighting{Number: 4, Listed: true}) {
		t.Error("a repeat, a late renewal or a stale list has passed")
	}
	if n := seen.lacks([]int64{1, 2, 4, 6, 8, 9}); n != 2 {
		t.Errorf("%d renewals are missed, not 2", n)
	}
}
