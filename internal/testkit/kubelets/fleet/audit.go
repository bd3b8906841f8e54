package fleet

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/client-go/tools/pager"

	"example.com/keyspace.git/internal/testkit/drill/record"
	"example.com/keyspace.git/internal/wire/pause"
)

// stalledAfter is how long the audit waits for watches that owe writes and bring none.
const stalledAfter = 15 * time.Second

// watchAsAdmin lists the Leases and the Nodes first, as an informer does. An apiserver ends a watch that
// is still sending thousands of objects when their changes pile up behind them.
func (f *Fleet) watchAsAdmin(ctx context.Context) error {
	nodes, leases := f.Admin.CoreV1().Nodes(), f.Admin.CoordinationV1().Leases(corev1.NamespaceNodeLease)
	nodeList, err := nodes.List(ctx, metav1.ListOptions{Limit: 1})
	if err != nil {
		return err
	}
	leaseList, err := leases.List(ctx, metav1.ListOptions{})
	if err != nil {
		return err
	}
	seen, renewals := make([]int64, f.Nodes), f.recorder.Flow(record.Leases)
	noteRenewal := func(lease metav1.Object) (unseen bool) {
		if node, c := f.named(lease.GetName()); c != nil {
			unseen, seen[node] = seen[node] < revision(lease), revision(lease)
			c.tell(&c.news.Renewals, Sighting{Node: node, Number: seen[node]})
		}
		return unseen
	}
	for i := range leaseList.Items {
		noteRenewal(&leaseList.Items[i])
	}
	watches := []*watcher{
		{start: nodes.Watch, version: nodeList.ResourceVersion, see: f.seeReadiness},
		{start: leases.Watch, version: leaseList.ResourceVersion, see: func(lease metav1.Object) {
			if noteRenewal(lease) {
				renewals.Deliver(time.Since(renewed(lease.(*coordinationv1.Lease))))
			}
		}},
	}
	for _, namespace := range f.namespaces() {
		if !f.WatchEvents {
			break
		}
		watches = append(watches, &watcher{start: f.watchEvents(namespace), once: true, see: func(event metav1.Object) {
			if s, c := f.sight(event.(*corev1.Event)); c != nil {
				c.tell(&c.news.Events, s)
			}
		}})
	}
	return keepWatching(ctx, func(name string) { f.recorder.Count(name, 1) }, watches...)
}

// sight returns no crew for an Event of the controller manager's.
func (f *Fleet) sight(event *corev1.Event) (Sighting, *crewProcess) {
	node, c := f.named(event.ReportingInstance)
	v := versionOf(event)
	return Sighting{node, int64(v.event), v.count, strings.HasSuffix(event.Namespace, quietNamespace), time.Now().UnixNano()}, c
}

func (f *Fleet) seeReadiness(object metav1.Object) {
	for _, c := range object.(*corev1.Node).Status.Conditions {
		if node, crew := f.named(object.GetName()); crew != nil && c.Type == corev1.NodeReady && c.Status != corev1.ConditionTrue && !f.marked[node].Swap(true) {
			f.recorder.Count(record.DeadNodes, 1)
		}
	}
}

// Audit stops the writes. It then checks that the store has each that was acknowledged and none that was refused,
// and that the watches brought them. Flood must have returned.
func (f *Fleet) Audit(ctx context.Context) {
	f.stopUpdating()
	f.inEachCrew(func(c *crewProcess) error { return c.call("StopWriting", struct{}{}, nil) })
	f.updating.Wait()
	for i := range f.marked {
		f.marked[i].Store(true) // it renews no more, so it may be marked
	}
	for owed, since := f.undelivered(), time.Now(); owed > 0; {
		if time.Since(since) > stalledAfter || !pause.For(ctx, 200*time.Millisecond) {
			f.recorder.Count(record.Undelivered, owed)
			break
		}
		if left := f.undelivered(); left < owed {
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
}

func (f *Fleet) undelivered() int64 {
	var all atomic.Int64
	f.inEachCrew(func(c *crewProcess) error {
		var owed int64
		err := errors.Join(c.exchange(&f.recorder), c.call("Undelivered", struct{}{}, &owed))
		all.Add(owed)
		return err
	})
	return all.Load()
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
	for _, namespace := range f.namespaces() {
		pages := pager.New(func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
			return f.Admin.CoreV1().Events(namespace).List(ctx, o)
		})
		pages.PageSize = 5000
		err = errors.Join(err, pages.EachListItem(ctx, metav1.ListOptions{}, func(event runtime.Object) error {
			s, c := f.sight(event.(*corev1.Event))
			into[c] = append(into[c], s)
			return nil
		}))
	}
	return err
}
