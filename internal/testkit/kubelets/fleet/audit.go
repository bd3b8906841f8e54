package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/tools/pager"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// stalledAfter is how long the audit waits for watches that owe writes and bring none.
const stalledAfter = 15 * time.Second

const listPage = 5000

// watchLeases comes before the nodes register, as the controller manager's watch does.
func (f *Fleet) watchLeases(ctx context.Context) error {
	if err := f.watchStore(ctx); err != nil {
		return fmt.Errorf("list the Leases at the store: %w", err)
	}
	return keepWatching(ctx, f.count, f.leaseWatcher())
}

// count keeps the administrator's counts apart from the nodes'.
func (f *Fleet) count(name string) { f.recorder.Count("the administrator's "+name, 1) }

func (f *Fleet) watchAsAdmin(ctx context.Context) error {
	err := keepWatching(ctx, f.count, &watcher{start: f.Admin.CoreV1().Nodes().Watch, list: f.listNodes, see: f.seeReadiness})
	if err != nil || !f.WatchEvents {
		return err
	}
	var watches []*watcher
	for _, namespace := range f.Namespaces() {
		watches = append(watches, f.eventWatcher(namespace))
	}
	return keepWatching(ctx, func(name string) { f.count(name + " of Events") }, watches...)
}

// eventWatcher must be opened before the nodes write any Event. If it loses its place, it goes on from the present.
// The writes that it has skipped then count as never delivered.
func (f *Fleet) eventWatcher(namespace string) *watcher {
	return &watcher{
		start: bulkWatch(f.Admin.CoreV1().RESTClient(), namespace, "events"),
		list: func(ctx context.Context) (string, error) {
			list, err := f.Admin.CoreV1().Events(namespace).List(ctx, metav1.ListOptions{Limit: 1})
			if err != nil {
				return "", err
			}
			return list.ResourceVersion, nil
		},
		see: func(event metav1.Object) {
			s, c := f.sight(event.(*corev1.Event))
			if c != nil {
				c.tell(&c.news.Events, s)
			}
		},
	}
}

// sight returns no crew for an Event of the controller manager's.
func (f *Fleet) sight(event *corev1.Event) (Sighting, *crewProcess) {
	node, c := f.named(event.ReportingInstance)
	v := versionOf(event)
	return Sighting{Node: node, Number: int64(v.event), Count: v.count, Quiet: event.Namespace == f.QuietNamespace(), At: time.Now().UnixNano()}, c
}

func (f *Fleet) listNodes(ctx context.Context) (version string, err error) {
	list, err := f.Admin.CoreV1().Nodes().List(ctx, metav1.ListOptions{})
	if err != nil {
		return "", err
	}
	for i := range list.Items {
		f.seeReadiness(&list.Items[i])
	}
	return list.ResourceVersion, nil
}

func (f *Fleet) seeReadiness(object metav1.Object) {
	node, crew := f.named(object.GetName())
	if crew != nil && !isReady(object.(*corev1.Node)) && !f.marked[node].Swap(true) {
		f.recorder.Count(record.DeadNodes, 1)
	}
}

// Audit first gives the nodes' watches and statuses up to that long to agree with the store, and returns those that do not.
// It then stops the writes, and checks that
// the store has each that was acknowledged and none that was refused, and that the watches brought them. Flood must have returned.
func (f *Fleet) Audit(ctx context.Context, patience time.Duration, progress io.Writer) Findings {
	f.stopUpdating()
	f.inEachCrew(func(c *crewProcess) error { return c.call("StopChanges", struct{}{}, nil) })
	f.updating.Wait()
	stale := f.auditWatches(ctx, patience, progress)
	f.inEachCrew(func(c *crewProcess) error { return c.call("StopWriting", struct{}{}, nil) })
	for i := range f.marked {
		f.marked[i].Store(true) // it renews no more, so it may be marked
	}
	for owed, since := f.undelivered(), time.Now(); owed.all() > 0; {
		if time.Since(since) > stalledAfter || !pause.For(ctx, 200*time.Millisecond) {
			f.recorder.Count(record.Undelivered, owed.ByAPIServers)
			f.recorder.Count(UndeliveredByStore, owed.ByStore)
			break
		}
		if left := f.undelivered(); left.all() < owed.all() {
			owed, since = left, time.Now()
		}
	}
	for what, list := range map[string]func(context.Context, listing) error{"Leases": f.listLeases, "Events": f.listEvents} {
		listed := listing{}
		if err := list(ctx, listed); err != nil {
			f.recorder.Unchecked("the "+what, err)
			continue
		}
		f.inEachCrew(func(c *crewProcess) error { return c.call("Audit"+what, listed[c], nil) })
	}
	return stale
}

func (f *Fleet) undelivered() Owed {
	var byAPIServers, byStore atomic.Int64
	f.inEachCrew(func(c *crewProcess) error {
		var owed Owed
		err := errors.Join(c.exchange(&f.recorder), c.call("Undelivered", struct{}{}, &owed))
		byAPIServers.Add(owed.ByAPIServers)
		byStore.Add(owed.ByStore)
		return err
	})
	return Owed{byAPIServers.Load(), byStore.Load()}
}

// A listing has the objects of each crew's nodes.
type listing map[*crewProcess][]Sighting

func (f *Fleet) listLeases(ctx context.Context, into listing) error {
	list, err := f.Admin.CoordinationV1().Leases(corev1.NamespaceNodeLease).List(ctx, metav1.ListOptions{})
	if err != nil {
		return err
	}
	for _, lease := range list.Items {
		node, c := f.named(lease.Name)
		into[c] = append(into[c], Sighting{Node: node, At: renewed(&lease).UnixNano()})
	}
	return nil
}

func (f *Fleet) listEvents(ctx context.Context, into listing) (err error) {
	for _, namespace := range f.Namespaces() {
		pages := pager.New(func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
			return f.Admin.CoreV1().Events(namespace).List(ctx, o)
		})
		pages.PageSize = listPage
		err = errors.Join(err, pages.EachListItem(ctx, metav1.ListOptions{}, func(event runtime.Object) error {
			s, c := f.sight(event.(*corev1.Event))
			into[c] = append(into[c], s)
			return nil
		}))
	}
	return err
}
